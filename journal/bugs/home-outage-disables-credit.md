# An outage of its home turned off a moved sender's credit

**Found by** a model acting as tester, on real processes.

**Symptom.** A moved component kept sending to a suspended one while its home was down. The queue grew at the sender's rate, until the receiver's node exited with a full disk.

**Cause.** The receiver's shard has no route for a mere sender, so it reported the queue's size, and the exceeded disk quota, to the home.

**Fix.** A signal that an arriving message causes returns to the shard that the message came from. If the sender has moved on since, its next message causes another.

**Test.** `credit_slows_a_moved_sender_whose_home_is_unreachable`. It failed with the fix disabled. The signal of the disk quota takes the same path, and has no test of its own.

**Cost.** None.

## Left open

Changes of storage charges still pass through the home. They are durable and only arrive late, but a sender at its quota stays there after its queue has drained: `moves/home_outage_freezes_charges`.

By reading, so does the credit for spawns and for large results to a client. Those signals mostly need a nearly full disk as well, and no script shows them.
