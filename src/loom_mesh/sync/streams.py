"""The chunk streams of catch-up. A key's `index` is an epoch, and a key with a `digest` names a compressed blob."""

from enum import IntEnum


class Stream(IntEnum):
    ENTRY = 0  # A packed ledger entry.
    DELTA = 1  # A slice, block, body or manifest.
    SNAPSHOT = 2  # A blob of the tree under a block's `weights_root`.
    STATE = 3  # A blob of the tree under a block's `state_root`.
    BLOCK = 4  # A CertifiedBlock, or with a digest, that block and its nearest ancestors.
    HISTORY = 5  # An old entry, slice or inner node of the mountain range, for a node that is caught up.
    CUSTODY = 6  # An old slice that the requester holds, as a proof that the server does too.
