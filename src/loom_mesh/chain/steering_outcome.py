"""Tells whether a change that the chain accepts has its effect. Only a successor's genesis depends on this."""

import math

from msgspec.structs import replace

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain.records import (
    AdoptWeights,
    Authority,
    Body,
    ChangeTraining,
    Join,
    RevokeInvitation,
    Steering,
    Upgrade,
)
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import change_controls, has_same_signers, schedule_change


def explain_futile_change(state: ChainState, steering: Steering) -> str | None:
    """Return why `steering` would not do what it says if the block after `state` accepted it."""
    match steering.change:
        case _ if state.is_finished:
            return f"the run finished at epoch {state.epoch}"
        case Upgrade(protocol_version) if protocol_version <= PROTOCOL_VERSION:
            return f"{protocol_version=} is not above the active {PROTOCOL_VERSION}"
        case RevokeInvitation(invitation_id) if invitation_id in state.used_invitations:
            return "the invitation is already used or revoked; `loom steer remove` bans a node that has joined"
        case ChangeTraining(final_epoch=int(final_epoch)) if state.epoch < final_epoch <= state.trained_epoch_count:
            return f"{final_epoch=} must include the {state.trained_epoch_count} epochs trained, also in earlier runs"
    return explain_futile_schedule(schedule_change(state, steering)).get(steering.number)


def explain_futile_schedule(state: ChainState) -> dict[int, str]:
    """Return by number why scheduled changes will have no effect, unless a further change extends the run."""
    if state.is_finished and not state.upgrade:
        return {item.number: f"the run finished at epoch {state.epoch}" for item in state.pending_steering}
    latest, controls, reasons = state.assignments[-1], state.controls, {}
    rotation: Steering | None = None
    epoch, task_count = latest.epoch + 1, latest.training_epoch - (not latest.has_task)
    for steering in sorted(state.pending_steering, key=lambda item: item.epoch):
        change, is_held = steering.change, controls.is_paused
        end_epoch = math.inf  # The first without a task.
        if controls.final_epoch and not is_held:
            end_epoch = epoch + controls.final_epoch - task_count
            if end_epoch <= latest.epoch + 1:
                end_epoch = 1 + max([state.epoch, *(item.epoch for item in state.assignments if item.has_task)])
        is_training = isinstance(change, ChangeTraining | AdoptWeights)
        activation_epoch = max(epoch, steering.epoch)
        if steering.epoch > max(end_epoch - (not is_training), latest.epoch + 1 if is_training else state.epoch + 1):
            reasons[steering.number] = f"training ends with epoch {end_epoch - 1}, before epoch={steering.epoch}"
            continue
        if rotation and steering.epoch > max(rotation.epoch, state.epoch + 1) + is_training * len(state.assignments):
            reasons[steering.number] = f"change {rotation.number} retires its steering keys before it is due"
            continue
        if isinstance(change, Authority) and not has_same_signers(state.authority, change):
            rotation = rotation or steering
        task_count += 0 if is_held else activation_epoch - epoch
        epoch = activation_epoch
        if isinstance(change, ChangeTraining):
            controls = change_controls(controls, change)
            if 0 < controls.final_epoch <= task_count and change.final_epoch is None and change.is_paused is None:
                reasons[steering.number] = f"all tasks up to final_epoch={controls.final_epoch} precede it"
    return reasons


def explain_failed_change(parent: ChainState, body: Body, state: ChainState, steering: Steering) -> str | None:
    """Return why `steering` is not in effect or scheduled. The block between the two states has used its number."""
    change, accepted = steering.change, next(item for item in body if isinstance(item, Steering))
    if replace(accepted, signatures=()) != replace(steering, signatures=()):
        return f"another change took number={steering.number}; create this one again"
    if state.is_finished and any(item.number == steering.number for item in state.pending_steering):
        return f"the run finished at epoch {state.epoch}"
    if isinstance(change, RevokeInvitation) and any(
        isinstance(item, Join)
        and item.invitation
        and item.invitation.invitation_id == change.invitation_id
        and state.has_public_key(item.identity.public_key)
        for item in body
    ):
        return "a node has just used the invitation; `loom steer remove` bans it"
    return explain_futile_change(parent, steering)
