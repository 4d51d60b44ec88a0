"""The reasons for missing credit agree with the blocks and with the node's results."""

import pytest
from msgspec.structs import replace

from loom_mesh.node.credit_log import CreditLog
from tests.chain.conftest import ChainBuilder


def start_log():
    chain = ChainBuilder(4, group_count=1)
    log = CreditLog(chain.state, 0, chain.genesis.config.mesh.pipeline_depth)
    log.record_live_epoch(-8)
    return chain, log


def append_blocks(chain, log, count, **options):
    for _ in range(count):
        log.handle_finalization(chain.append_block(**options), 0)


def test_update_that_was_merged_without_its_commitment_is_not_called_omitted():
    chain, log = start_log()
    log.record_result(1, chain.create_commitment(1, 0))
    entry = chain.create_entry()
    chain.state = chain.rules.apply_entry(
        chain.state, replace(entry, manifest=(replace(*entry.manifest, commitments=()),))
    )
    log.handle_finalization(chain.state, 0)
    append_blocks(chain, log, 6)
    assert "no receipt" in log.refusals[1]


def test_omitted_update_is_called_so():
    chain, log = start_log()
    log.record_result(1, chain.create_commitment(1, 0))
    append_blocks(chain, log, 6, is_empty=True)
    assert "group 0 was not merged" in log.refusals[1]


def test_late_result_corrects_the_reason_before_the_next_block():
    chain, log = start_log()
    append_blocks(chain, log, 7)
    assert "did not run" in log.refusals[1]
    log.record_result(1, None)
    assert "no receipt" in log.refusals[1]


@pytest.mark.parametrize("unseen_count", [0, 1, 2])
def test_restored_log_gives_no_reason_that_an_unseen_block_can_have_outdated(unseen_count):
    chain, log = start_log()
    append_blocks(chain, log, 12, is_empty=True)
    append_blocks(chain, log, 8)
    stored, closed_refusals = log.export_reasons(), {1: log.refusals[1], 2: log.refusals[2]}
    append_blocks(chain, log, unseen_count)
    restored = CreditLog(chain.state, 0, chain.genesis.config.mesh.pipeline_depth)
    restored.record_live_epoch(-8)
    restored.restore_reasons(stored)
    assert restored.first_epoch == 1 and closed_refusals.items() <= restored.refusals.items() <= log.refusals.items()
    assert log.refusals.keys() <= {*restored.refusals, *restored.unknown_epochs}
    assert bool(restored.unknown_epochs) == (unseen_count > 1)
