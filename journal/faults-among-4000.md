# Faults among 4,000 nodes

## The question

Do 4,000 real nodes of protocol 4 recover from a partition with and without a quorum, a mass departure and a restart of all, and do they keep the cap meanwhile?
One machine carries 1,000 nodes, whose trees are a level shallower and whose bodies are not full, and the release before recovered at that size but not at this one.
4,000 nodes need 48 machines of eight cores for their memory and their signatures. The same run is the first of this size to reach its final checks.
