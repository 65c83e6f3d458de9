# A change of timing made 150 simulated seeds miss a required path

- **Found by:** a model, after a [change to the send window](slow-link-test-and-module-size.md).
- **How it showed:** Seeds 150 to 299 kept every guarantee, but none replaced a lost shard, so their test failed.
- **Cause:** A replacement needs a surviving shard that has seen a lost commit, and most seeds have too few nodes for any shard to survive. Any change of timing chooses the few such seeds anew.
- **Fix:** The three ranges run unchanged, but no longer require that path once each. A further test repeats their data losses on six nodes, and requires it ten times. It reached it 35 times. A second model read the change, and found it as strict.
- **Test:** `seeds_with_a_partial_data_loss_replace_shards_and_keep_every_guarantee`.
