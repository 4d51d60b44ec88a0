from collections import deque

import pytest


@pytest.fixture
def iterate_states():
    def search_breadth_first(initial_state, iterate_successors):
        visited, queue = {initial_state}, deque([initial_state])
        while queue:
            for state in iterate_successors(queue.popleft()):
                if state not in visited:
                    visited.add(state)
                    queue.append(state)
                    yield state

    return search_breadth_first
