"""The chunk streams of catch-up. A key's `index` is an epoch, and a key with a `digest` names a compressed blob."""

from enum import IntEnum


class Stream(IntEnum):
    ENTRY = 0  # A packed ledger entry.
    DELTA = 1  # A slice, block, body or manifest.
    SNAPSHOT = 2  # A blob of the tree under a block's `weights_root`.
    STATE = 3  # A blob of the tree under a block's `state_root`.
    BLOCK = 4  # A CertifiedBlock, or with a digest, that block and its nearest ancestors.
    HISTORY = 5  # An old slice, for a node that is caught up.
    CUSTODY = 6  # A proof that the server holds an old slice. The index is a nonce.
    OLD_LEDGER = 7  # An old entry, a blob of its proof or state, or at index 0, of a successor's initial weights.


HISTORY_STREAMS = (Stream.HISTORY, Stream.CUSTODY, Stream.OLD_LEDGER)
