"""Creates hostile nodes from behavior names."""

import dataclasses

from loom_mesh.node.core import NodeCore
from loom_mesh.node.environment import Environment, NodeSettings
from loom_mesh.testbed.adversaries import (
    adaptive,
    audits,
    broadcast,
    consensus,
    free_riding,
    sketches,
    traffic,
    withholding,
)
from loom_mesh.testbed.adversaries.behavior import Behavior
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.adversaries.hostile_core import HostileCore
from loom_mesh.testbed.emulation.routing import BYSTANDER_ADDRESS

BEHAVIORS: dict[str, type[Behavior]] = {
    "forge": sketches.ForgeSameDirection,
    "alie": sketches.ForgeAlie,
    "inner_product": sketches.ForgeInnerProduct,
    "extreme_values": sketches.ForgeExtremeValues,
    "nan_values": sketches.ForgeNan,
    "forge_merge": sketches.ForgeMerge,
    "stale_update": free_riding.TrainOnStaleBase,
    "resubmit_update": free_riding.ResubmitUpdate,
    "copy_update": free_riding.CopyUpdate,
    "attest_selectively": withholding.AttestSelectively,
    "withhold": withholding.WithholdEverything,
    "withhold_attestations": withholding.WithholdAttestations,
    "withhold_votes": withholding.WithholdVotes,
    "withhold_data": withholding.WithholdData,
    "withhold_beacon": withholding.WithholdBeacon,
    "declare_fast_link": withholding.DeclareFastLink,
    "stall_audits": audits.StallAudits,
    "approve_every_update": audits.ApproveEveryUpdate,
    "accuse_falsely": audits.AccuseFalsely,
    "equivocate": consensus.Equivocate,
    "double_vote": consensus.VoteForEveryBlock,
    "delay_certificates": consensus.DelayCertificates,
    "propose_empty_block": consensus.ProposeEmptyBlock,
    "censor": consensus.Censor,
    "evict_honest": consensus.EvictHonestNodes,
    "steer_draws": adaptive.SteerDraws,
    "propose_siblings": adaptive.ProposeSiblings,
    "invalid_signatures": traffic.SendInvalidSignatures,
    "reflect": traffic.ReflectTraffic,
    "corrupt_data": traffic.CorruptData,
    "misreport_epoch": traffic.MisreportEpoch,
    "malformed": traffic.SendMalformed,
    "oversized": traffic.SendOversized,
    "flood": traffic.Flood,
    "drain_servers": traffic.DrainServers,
    "drain_leases": traffic.DrainLeases,
    "delay_data": consensus.DelayData,
    "fill_block_bodies": traffic.FillBlockBodies,
    "request_slowdown": traffic.RequestSlowdown,
    "forge_merge_and_withhold": sketches.ForgeMergeAndWithhold,
    "forge_under_true_commitment": sketches.ForgeUnderTrueCommitment,
    "hoard_roles": withholding.HoardRoles,
    "drain_credit": traffic.DrainCredit,
    "announce_falsely": broadcast.AnnounceFalsely,
    "eclipse": broadcast.Eclipse,
}
BEHAVIOR_NAMES = tuple(BEHAVIORS)
# Campaigns draw from these, so a change of the list would give every recorded seed another scenario.
DRAWN_BEHAVIOR_NAMES = BEHAVIOR_NAMES[: BEHAVIOR_NAMES.index("request_slowdown")]


def _find_behaviors(config: AdversaryConfig) -> dict[str, type[Behavior]]:
    if unknown_names := sorted(set(config.list_all_behaviors()) - set(BEHAVIORS)):
        raise ValueError(f"behaviors has the unknown names {unknown_names}, expected any of {', '.join(BEHAVIORS)}")
    return {name: BEHAVIORS[name] for name in config.list_all_behaviors()}


def is_flooding(config: AdversaryConfig) -> bool:
    return any(behavior.is_flooding for behavior in _find_behaviors(config).values())


def is_reflecting(config: AdversaryConfig, epoch: int) -> bool:
    return any(BEHAVIORS[name].is_reflecting for name in config.list_active_behaviors(epoch))


def get_declared_uplink_factor(config: AdversaryConfig) -> int:
    return max((behavior.declared_uplink_factor for behavior in _find_behaviors(config).values()), default=1)


def is_abstaining(config: AdversaryConfig, has_twin: bool, epoch: int) -> bool:
    """A key on two nodes counts as abstaining, because each node discards its vote log on seeing the other's votes."""
    return has_twin or any(BEHAVIORS[name].is_abstaining for name in config.list_active_behaviors(epoch))


def create_hostile_core(settings: NodeSettings, environment: Environment, config: AdversaryConfig) -> NodeCore:
    """Return a replacement for `NodeCore(settings, environment)`."""
    if is_reflecting(config, 1):
        settings = dataclasses.replace(settings, advertised_address=BYSTANDER_ADDRESS)
    return HostileCore(settings, environment, config, _find_behaviors(config))
