# A later result ran before a trapped message

Found by a model acting as tester. A message with a proof suspended its component by trapping. After the resumption, a result that had arrived later ran first.

Such a message waits for the notifications before an index. The lane had emptied and restarted its indexes, so the new result seemed earlier. Timers alone were exempt from a second wait.

Now no trapped event waits for another lane.

Test: `trapped_message_with_a_proof_precedes_a_later_result`.
