# Timers ran up to 74 s late

Found by models acting as testers, in two ways.

A due timer's position among the lanes of its inbox was volatile, so each new leader put it behind everything that had arrived since. The position is now stored as a mark on the last earlier event of each lane. That costs a row for each lane that has grown between two timers.

All components shared one index in time order, so a timer waited for a neighbour's million earlier ones. Timers are now stored by component, and each component reads its own in its own task. That costs a cursor in memory for each component with a timer, and a scan when one is due. Skipping the neighbour's rows in the shared index was considered, but the delay would still grow with their number.

The simulator then found a leaked mark in 2 of 3,000 seeds. A terminated component drops its timers out of order, so two marks had the same key in memory.

Tests: `failover_does_not_put_a_due_timer_behind_later_messages`, `due_timers_of_one_component_do_not_hold_the_timer_of_another`.
