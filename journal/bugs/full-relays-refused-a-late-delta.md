# Full mergers and relays refused a late delta

**Found by** a run of 4,000 real nodes, four blocks after a partition had healed.

**Symptom.** All slices were attested after 17 s, but 1,500 nodes never got the whole delta. The default block followed after 126 s, with 2,417 overruns.

**Cause.** Those were the nodes whose windows are always the fullest: 71 kB in an earlier block, against 54 for the others (medians, real). Of those without any slice, 91% merged, and a late pipeline had brought them two epochs' inputs. So they had very probably closed their accounts for parts and attestations
when the delta came. The logs do not show the accounts themselves.

**Fix.** In a mesh of 128 nodes or more, the pushes of the open block's delta and partial averages, their attestations and the votes for them need no credit and are never refused.
Operations and the inputs of later epochs leave room for what is missing of them. For its repairs, a full node that still lacks the delta lifts the levels of parts and attestations. It waits 19 s if two of the last six windows were slow, and otherwise 42 s, so that a healthy mesh keeps the cap.

**Cost.** Such a node can exceed the cap. The fix was run on two seeds of 144 simulated nodes, and not in the fault that showed the bug.

**Tests.** `test_full_nodes_of_a_large_mesh_receive_and_push_the_merged_delta_without_credit` and `test_full_nodes_of_a_large_mesh_take_a_late_delta_instead_of_the_default_block`.
