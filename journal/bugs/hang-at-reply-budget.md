# An HTTP call hung at the limit for pending commands

**Found by** a model acting as tester.

**Symptom.** While a client had 440,000 pending watches, its unkeyed HTTP call got no answer instead of 429, and neither did the next send.

**Cause.** The refusal at that limit did not consume the call's sequence number, even in a session that sheds load. The node resent the call, and later messages waited behind it.

**Fix.** Such a session stores the refusal, as it does for an overloaded target.

**Test.** `connectors/http_call_hangs_at_reply_budget`.

**Cost.** None.
