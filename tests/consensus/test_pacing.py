from types import SimpleNamespace

import pytest

from loom_mesh.consensus.pacing import CommitPacer
from loom_mesh.overlay.timing import MIN_EPOCH_SHARE


@pytest.mark.parametrize("pace_seconds", [0, 150])
@pytest.mark.parametrize("own_seconds", [100, 240])
def test_voter_waits_for_its_own_estimate_only_while_the_chain_has_no_pace(own_seconds, pace_seconds):
    state = SimpleNamespace(epoch=9, pace_declarations=(1000 * pace_seconds,) * 7 if pace_seconds else ())
    local = SimpleNamespace(
        state=state, timing=SimpleNamespace(epoch_seconds=240, min_epoch_seconds=own_seconds, is_measured=True)
    )
    pacer = CommitPacer()
    pacer.open_epoch(local, -1000)
    pacer.record_vote(local, epoch=10, time=0)
    state.epoch = 10
    assert pacer.open_epoch(local, 0) == MIN_EPOCH_SHARE * (pace_seconds or own_seconds)


@pytest.mark.parametrize(
    ("declared_seconds", "expected_seconds"),
    [((), 3), ((150,) * 7, 150), ((200,) * 3 + (100,) * 4, 200), ((9, 9, 86_400, 9), 9), ((86_400,), 1800)],
)
def test_new_process_waits_as_if_it_had_just_voted_for_the_latest_blocks(declared_seconds, expected_seconds):
    state = SimpleNamespace(epoch=9, pace_declarations=tuple(1000 * seconds for seconds in declared_seconds))
    local = SimpleNamespace(
        state=state, timing=SimpleNamespace(epoch_seconds=5, min_epoch_seconds=3, is_measured=False)
    )
    assert CommitPacer().open_epoch(local, 0) == 2 * MIN_EPOCH_SHARE * expected_seconds
