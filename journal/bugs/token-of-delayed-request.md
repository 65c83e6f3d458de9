# An audit record named no token, or the wrong one

- **Found by:** a model acting as tester, on real processes.
- **How it showed:** A client sent `terminate` to a promise that later resolved to an `Admin`. After the session's close or a revocation the record had the token `unknown`. After a rotation it named the new token.
- **Cause:** The shard read the session's latest token when it routed the message to the `Admin`.
- **Fix:** A message to a promise, an `Admin` or the `Spawner` gets its token at admission, and a redelivered dead letter gets the requester's. The token uses a field that is otherwise 0 until the message arrives. A new field would have needed a conversion of every inbox, promise queue, dead letter and outbox.
- **Test:** `connectors/audit_record_lacks_token`, also with `--revoke` and `--rotate`, and `clients/audit_record_lacks_token`.
- **Cost:** Up to 7 bytes in each such message. One that was already waiting before the upgrade has the token `unknown`. So has a letter whose redelivery request carried a termination proof, which needs that field; the request's own record has the token.
