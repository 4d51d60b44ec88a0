from loom_mesh.network.backoff import Backoff


def test_delay_grows_until_the_exponent_or_the_seconds_reach_their_limit():
    assert [Backoff(max_exponent=2).compute_delay(3, attempt) for attempt in range(-1, 4)] == [3, 3, 6, 12, 12]
    assert [Backoff(growth=3).compute_delay(1, attempt, max_seconds=5) for attempt in (0, 1, 2, 10**9)] == [1, 3, 5, 5]
