"""Ends the training once the last target loss is reached, as an operator does with `loom steer`."""

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.credit import is_settled
from loom_mesh.chain.records import ChangeTraining, Steering
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import build_steering_message, has_final_weights
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.testbed.cluster.population import Population
from loom_mesh.testbed.cluster.supervisor import Supervisor

SUBMITTING_NODE_COUNT = 3  # Churn may stop any of them.


def request_end_of_training(population: Population, supervisor: Supervisor, state: ChainState) -> None:
    """The epochs that are assigned when a block accepts the change still have their tasks."""
    final_epoch = state.assignments[-1].training_epoch
    steering = Steering(state.steering_count + 1, 0, ChangeTraining(final_epoch=final_epoch))
    signature = population.admission_key.sign_message(build_steering_message(population.genesis.run_id, steering))
    content = msgspec.json.encode(replace(steering, signatures=((0, signature),)))
    nodes = sorted(supervisor.list_honest_nodes(), key=lambda node: (-node.finalized_epoch, node.start_epoch))
    for node in nodes[:SUBMITTING_NODE_COUNT]:
        write_atomic_file(supervisor.get_directory(node).steering_path, content)


def awaits_only_audits(state: ChainState) -> bool:
    """Such an audit can last as long as an era, and the final checks replay its updates too."""
    if not (state.audits.pending and has_final_weights(state)) or state.is_finished:
        return False
    return all(is_settled(period, state.epoch) for period in state.credit_periods)
