# A restored merger that later crashed raised a false alarm

**Found by** an independent tester of the [new alarm rule](../audit-alarms.md), on real processes.

**Symptom.** In groups of one node, a merger was restored and so lost its inputs. It crashed in the twelve blocks before the jury's deadline, and all nodes raised the alarm for withheld inputs.

**Cause.** The chain accepted its report of a fault only after that deadline, and a crash shows only after twelve misses.

**Fix.** A merger that has lost its inputs reports that as soon as a jury is drawn. It costs one verdict per restarted merger in a case with a jury.

**Test.** `test_restored_merger_reports_its_fault_before_the_jurors_do` in `tests/chain/test_audit_alarms.py`.
