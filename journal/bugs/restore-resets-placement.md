# A restore turned automatic placement on, and ended every drain

**Found by** a model acting as tester. After `cluster placement off` and `drain-shard 2`, the restored cluster placed 4 to 9 of 12 new components in the drained shard.

**Cause.** The archive omitted both settings, with the map's nodes and replicas.

**Fix.** They are archived and applied. An archive of 0.4 does not have them.

**Test.** `restore_keeps_the_placement_settings`. It was not run without the fix; the tester's script of the same steps failed before it.
