# Seeded tests with small margins

Four tests failed at `9ed5b8d6`. The question was whether the changes since `8914ffae` had caused a regression, or only altered the draws. All figures are simulated.

## Audits of two slices

`test_group_that_merges_two_slices_of_the_same_sketches_passes_its_audits` required that the case of epoch 8, sampled in block 15, had left the state by block 22.
Its deadline is block 47. Both auditors submitted a valid verdict in epoch 16. One push reached no neighbor, its repetition followed three epochs later, and the case passed in block 23.

| 56 cases of seeds 0 to 3 | Blocks pending, mean | Range |
|---|---|---|
| `8914ffae` | 6.9 | 4 to 10 |
| `be0254df` | 7.0 | 4 to 12 |

So the latency has not changed, and seed 2 missed block 22 at `8914ffae` too. The test now requires that every drawn auditor has submitted a valid verdict by block 22, and that
every case then passes with its first pair. It no longer bounds the block that includes a verdict, other than by the case's deadline. It fails if the key of an input omits the slice index, the bug that it guards.

## Tests that pass again without a fix

They are unchanged, and any change of the protocol can flip them.

| Test | Limit | `9ed5b8d6` | `be0254df` | Cause |
|---|---|---|---|---|
| `test_waiting_joiners_do_not_converge_on_one_node` | At most 24 `Join`s | 34 | Passes | A newly registered node received 32 relayed copies from six neighbors, and two from joiners. Seeds 1 to 7 gave 18 to 24 at `8914ffae` and give 15 to 25 now, so two exceed the limit |
| `test_retained_inputs_do_not_accumulate` | At most 11 slots | 12 | 11 | The slots held the consecutive epochs 17 to 28, so none had leaked. The node merged five epochs beyond its auditor's state, where the test allows for four |
| `test_run_planned_for_fast_links_trains_from_its_start_and_after_a_restart_of_all_nodes` | At least 14 tasks | 13 | 14 | Three of 16 nodes started no task in epoch 11. The reason was not traced. The minimum of 12 seeds is 14, at `8914ffae` too |
