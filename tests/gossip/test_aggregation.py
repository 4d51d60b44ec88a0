from types import SimpleNamespace

from loom_mesh.chain.records import Aggregate, Kind, Topic
from loom_mesh.gossip.aggregation import Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.network.messages import Contribution
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler


def test_aggregator_forwards_a_vote_after_thousands_of_retries():
    scheduler, sent_messages, committee, topic = Scheduler(), [], range(100), Topic(Kind.TIMEOUT, 1)
    tree = AggregationTree(len(committee), committee, topic)
    context = SimpleNamespace(
        node_id=tree.list_aggregators(1, 0, 0)[0],
        clock=ProcessClock(scheduler),
        timing=SimpleNamespace(hop_seconds=0.5, latency_seconds=32),
        plan=SimpleNamespace(datagram_bytes=1000, uplink_bytes_per_second=2000, nominal_epoch_seconds=40),
        verifier=SimpleNamespace(verify_vote=lambda *arguments: True),
        key=SimpleNamespace(scheme=SimpleNamespace(combine_signatures=max)),
        send_message=lambda receivers, message: sent_messages.append(message),
    )
    aggregation = Aggregation(context, topic, committee, tree, 67, on_certificate=sent_messages.append)
    for sender, pause_seconds in enumerate((86_400, 60)):
        aggregation.handle_contribution(sender, Contribution(topic, b"", 0, sender, Aggregate(b"\1", bytes(48))))
        scheduler.advance_time(pause_seconds)
    assert sent_messages[-1].aggregate.signers == b"\3"
