"""The JSON documents of the API, as pure functions of finalized records. Hashes and bitmaps are hexadecimal."""

import msgspec
from msgspec import Struct
from msgspec.structs import asdict

from loom_mesh.audit.summaries import list_credits, summarize_entry
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.bitmaps import encode_plain_mask
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import ExpiredBan, Index, LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.stored_runs.interface import CreditView as CreditView
from loom_mesh.stored_runs.interface import EntrySummary

MAX_OVERVIEW_ROW_COUNT = 8


class CertificateView(Struct, frozen=True):
    view: int
    signer_count: int
    signers: str
    signature: str


class CheckpointView(Struct, frozen=True):
    """Epoch 0 has a hash, the run id, and no block."""

    epoch: Index
    hash: str
    parent: str | None = None
    weights_root: str | None = None
    merged_groups: tuple[int, ...] = ()
    part_digests: tuple[str, ...] = ()
    certificate: CertificateView | None = None
    entry: bytes | None = None  # The LedgerEntry in MessagePack. A verifying client uses only this field.


class CreditsView(Struct, frozen=True):
    epoch: int
    nodes: list[CreditView]


class LossPoint(Struct, frozen=True):
    epoch: int
    loss: float  # Nats per held-out token.


class LossesView(Struct, frozen=True, kw_only=True):
    points: list[LossPoint]  # In the order of their epochs.
    first_available_epoch: int = 0  # Release 0.2.0 does not send it.
    stride_epochs: int
    pending_count: int  # Of the points that the node has yet to evaluate.
    error: str | None  # Why the latest evaluation failed.


def describe_entry(entry: EntrySummary) -> CheckpointView:
    mask = entry.signer_mask
    return CheckpointView(
        epoch=entry.epoch,
        hash=entry.block_hash.hex(),
        parent=entry.parent_hash.hex(),
        weights_root=entry.weights_root.hex(),
        merged_groups=entry.merged_groups,
        part_digests=tuple(digest.hex() for digest in entry.part_digests),
        certificate=CertificateView(entry.view, mask.bit_count(), encode_plain_mask(mask).hex(), entry.signature.hex()),
        entry=entry.encoded_entry,
    )


def describe_checkpoint(entry: LedgerEntry) -> CheckpointView:
    return describe_entry(summarize_entry(entry))


def describe_credits(state: ChainState) -> CreditsView:
    return CreditsView(state.epoch, list_credits(state))


def describe_overview(
    genesis: Genesis, state: ChainState, recent_entries: list[LedgerEntry], own_id: int | None
) -> dict[str, object]:
    """Summarize the mesh for the dashboard, with at most `MAX_OVERVIEW_ROW_COUNT` other nodes in each list."""
    nodes, registry, era = describe_credits(state).nodes, set(state.registry), state.assignments[0].era
    accounts = list_all_accounts(state)
    # The operator can ban a key that has never joined.
    member_ids = [index for index, node in enumerate(nodes) if node.public_key or node.credit or not node.is_banned]
    ranking = sorted(member_ids, key=lambda index: nodes[index].credit, reverse=True)
    listed_ids = dict.fromkeys([*ranking[:MAX_OVERVIEW_ROW_COUNT], *([] if own_id is None else [own_id])])
    bans = [(node, account.ban) for node, account in zip(nodes, accounts, strict=True) if node.is_banned]
    inherited_accounts = genesis.predecessor.accounts if genesis.predecessor else ()
    inherited_bans = {account.key_hash.hex() for account in inherited_accounts if account.is_banned}

    def get_ban_epoch(node: CreditView, ban: ExpiredBan | None) -> int | None:
        return ban.epoch if ban and node.key_hash not in inherited_bans else None

    bans.sort(key=lambda item: get_ban_epoch(*item) or 0)
    return {
        "run_name": genesis.config.name,
        "parameter_count": genesis.config.model.parameter_count,
        "epoch": state.epoch,
        "final_epoch": state.controls.final_epoch or None,
        "trained_epoch_count": state.trained_epoch_count,
        "checkpoints": [msgspec.structs.replace(describe_checkpoint(entry), entry=None) for entry in recent_entries],
        "membership": {
            "account_count": len(member_ids),
            "registered_count": len(registry),
            "quorum": compute_quorum(len(registry)),
            "outbound_only_count": len(registry) - len(state.roster.public_nodes),
            "absent_count": len(state.missed_heartbeats),
            "banned_count": len(bans),
        },
        "era": {
            "start_epoch": era.start_epoch,
            "threshold": era.threshold,
            "groups": [{"size": len(group), "registered_count": len(registry & set(group))} for group in era.groups],
        },
        "audits": {
            "pending_count": len(state.audits.pending),
            "passed_count": state.audits.passed_count,
            "dropped_count": state.audits.dropped_count,
            "alarms": [{"epoch": case.epoch, "group": case.group} for case in state.audits.alarms],
        },
        "banned": [
            asdict(node) | {"offence": ban.offence if ban else None, "ban_epoch": get_ban_epoch(node, ban)}
            for node, ban in bans[-MAX_OVERVIEW_ROW_COUNT:]
        ],
        "leaderboard": [
            asdict(nodes[node_id]) | {"rank": 1 + sum(node.credit > nodes[node_id].credit for node in nodes)}
            for node_id in listed_ids
        ],
    }
