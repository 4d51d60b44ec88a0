"""Reads the vote log of a running node. Its events do not show votes, because a node that abstains logs the same."""

import msgspec

from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.storage.interface import VOTE_LOG_KEY
from loom_mesh.storage.record_mirror import read_mirror


def read_vote_epoch(store_path):
    content = read_mirror(store_path / VOTE_LOG_KEY)
    log = content and msgspec.msgpack.decode(content, type=VoteLog | None)
    return log.epoch if log else 0
