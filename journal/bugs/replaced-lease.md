# A later lease cancelled an earlier one

**Found by** `test_leases_cover_every_scheduled_part_across_eras`, when a new genesis version changed the draws.

**Cause.** A holder kept one range per peer and stream. A leader's extra lease for its own epoch replaced its lease for an unfinished
epoch of the previous era, whose part it might then have to request.

**Fix.** A lease replaces only the indices from its own on.
