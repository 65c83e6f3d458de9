# test: fail
# known issue: Lost data and wrong answers
# trigger: A `--shadow` candidate differs in a handler or its context, adds a method, moves, or has a second run
# effect: The report says `same` for a version that pays 100 times the amount.
# avoid: Do not rely on `--shadow` alone.
"""`--shadow` passes a version whose handler pays 100 times the amount, because it samples only a trade's first delivery.

The contract is in the escrows' shard, as automatic placement arranges. In the control it is in another.
"""

from releases import IS_CONTROL, run_reproduction
from shadows import judge_shadow_run

run_reproduction(lambda: judge_shadow_run("wrong_payment", contract_shard=2 if IS_CONTROL else 1))
