# Python's `Operator` raised an error that means no effect, and took effect

**Found by** a model acting as tester, on real processes.

**Symptom.** `set_module_tag` raised `UnreachableError` while two of three nodes were paused. The tag was then set.

**Cause.** One class served for a connection that failed and for an answer that was lost. Only `is_outcome_unknown` differed, and the manual said that the class has no effect.

**Fix.** A command that was sent and has no definite answer raises `NoAnswerError`. It is no subclass of `UnreachableError`, so a handler for that cannot take it for a refusal. A read has no effect, and keeps the old class.

**Test.** `test_command_without_an_answer_is_not_reported_as_unreachable`. Seen to fail against the package without the fix.

**Cost.** A program that caught `UnreachableError` around a command must catch both.
