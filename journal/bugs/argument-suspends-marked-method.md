# One argument suspended a component through a marked method

**Found by** a model acting as tester, on real processes.

**Symptom.** A client token sent 1.2 MB of JSON that need over 32 MiB when decoded, to a `#[must_complete]` method whose body cannot panic. The component was suspended for everyone, and `resume` failed.
Release 0.3 answered 400, also for a module with `on_trap = suspend`.

**Cause.** [Marks](../design/must-complete.md) replaced the flag that blamed a trap during decoding on the input. Six reproductions kept passing because their entry points lost the mark.

**Fix.** The flag and the repeated notification are back, and [decoding has its own budget](../design/decoding-budget.md). Modules of the 0.3 SDK have both signals. Those of the 0.4 SDK have neither, and need a rebuild: `admitted/argument_suspends_old_module` is an expected failure.

**Test.** `arguments_that_exceed_a_limit_while_they_are_decoded_suspend_no_marked_method`, `end_of_the_decoding_renews_the_fuel_and_the_memory_once` and
`undecodable_value_reaches_its_handler_as_an_invalid_result`. The second fails without the fix. The others were not run without it; the script that the first replaces fails on 0.4.
The six reproductions have marked entry points and their earlier assertions again.
`known/costly_error_suspends_watcher` is an [expected failure](costly-error-suspends.md), as in 0.3.
