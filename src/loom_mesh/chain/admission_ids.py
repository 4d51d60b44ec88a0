"""An account's admission id decides which old epochs it holds, so its owner must have no way to choose it."""

from loom_mesh.chain.records import ADMISSION_ID_BYTES, ExpiredAccount
from loom_mesh.crypto.hashing import hash_values


def derive_admission_id(run_id: bytes, key_hash: bytes, expired: ExpiredAccount | None, admission: bytes) -> bytes:
    """`admission` is the result of `joins.get_credential`. A founder has none: its key precedes `run_id`.

    The chain does not verify the `admission` of an `expired` account, so that has no effect.
    """
    if expired and expired.admission_id:
        return expired.admission_id
    values = (admission,) if admission and not expired else (run_id, key_hash)
    return hash_values("admission id", *values)[:ADMISSION_ID_BYTES]
