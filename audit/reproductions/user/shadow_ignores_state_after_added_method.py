# test: fail
# known issue: Lost data and wrong answers
# trigger: A `--shadow` candidate differs in a handler or its context, adds a method, moves, or has a second run
# effect: The report says `same` for a version that pays 100 times the amount.
# avoid: Do not rely on `--shadow` alone.
"""`--shadow` passes a version that debits 100 times the amount, if it also adds a method. No type changes.

The control adds no method.
"""

from releases import IS_CONTROL, run_reproduction
from shadows import judge_shadow_run

run_reproduction(
    lambda: judge_shadow_run("wrong_debit" if IS_CONTROL else "wrong_debit,added_method", contract_shard=2)
)
