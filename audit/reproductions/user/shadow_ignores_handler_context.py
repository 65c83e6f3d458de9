# test: fail
# known issue: Lost data and wrong answers
# trigger: A `--shadow` candidate differs in a handler or its context, adds a method, moves, or has a second run
# effect: The report says `same` for a version that pays 100 times the amount.
# avoid: Do not rely on `--shadow` alone.
"""`--shadow` passes a version that stores 100 times the amount in a handler's context, and so pays that.

The control stores the wrong amount in the root instead.
"""

from releases import IS_CONTROL, run_reproduction
from shadows import judge_shadow_run

run_reproduction(lambda: judge_shadow_run("wrong_debit" if IS_CONTROL else "wrong_context", contract_shard=2))
