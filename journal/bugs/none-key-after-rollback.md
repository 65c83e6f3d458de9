# A map whose only key is `None` traps after a rollback

- **Found by:** a model that read the journal. Reproduced on real processes, without a fault.
- **How it showed:** A rollback was accepted, and kept a field of the root in place. A method that updated the root and stored `{None: 500}` in a collection then trapped with `cannot preserve unknown fields: [1]: slot_index=500 is out of range`.
- **Cause:** To [detect moves](../design/unknown-fields.md#a-struct-at-two-paths), the kernel decodes the delivery's other records without their types, and that map has the encoding of a reference. The rollback's check refuses such a map only in the record that keeps the field.
- **Fix:** None tried.
- **Test:** `state/none_key_traps_after_rollback`, which is expected to fail.
