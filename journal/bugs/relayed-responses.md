# Relayed calls committed and were never answered

**Found by** a model acting as tester, who cut one link between a shard's leader and a node that shared no group with it.

**Symptom.** Calls through that node committed, and none was answered in 40 s. Status said healthy.

**Cause.** The leader answered through the relay only if it considered the origin down. It did not monitor the origin, which therefore
stayed up, and each lost response kept it from going idle.

**Fix.** A response takes the way of the origin's latest request. Probing the origin instead was rejected without being built: the
responses that are sent before the probe times out would still be lost.

**Test.** The reproduction `replication/relayed_response_lost`.

**Cost.** One more hop for the responses to relayed requests.
