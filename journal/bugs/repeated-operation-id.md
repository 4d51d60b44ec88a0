# An outline that repeated one id made voters encode a huge body

**Found by** reading the code.

**Cause.** The bound on a body counted each id of an outline once. A leader could name one large operation in every position, and each voter
then encoded and hashed up to 0.5 GB (calculated, for the largest plan) before it rejected the body.

**Fix.** An outline with a repeated id gives no body. No honest leader selects an operation twice.

**Test.** `test_outline_that_repeats_an_id_is_rejected_before_its_body_is_encoded` in `tests/overlay/test_bodies.py`.
