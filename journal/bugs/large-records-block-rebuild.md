# Large records blocked the rebuild of a 0.1 module

**Found by** a model acting as tester, on real processes without faults.

**Symptom.** A component had an enum key, a root of 1 MB, and entries of 200 kB and 1 MB. Its unchanged rebuild exceeded `step_count=524288`.
It was accepted before e3df40ac.

**Cause.** [`collect_key_types`](shared-key-variants.md) charges a step for 4 bytes of every sampled record, even if its type holds no collection.

**Fix.** That pass is not charged. It decodes each record once, and the sample has its own size limit.

**Test.** The reproduction `known/large_records_block_rebuild`.
