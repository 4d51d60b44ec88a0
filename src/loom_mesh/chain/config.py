"""The settings of a run, as an operator writes them in a TOML file."""

from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType, field

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.training_config import TrainingConfig

PositiveInt = Annotated[int, Meta(gt=0, lt=2**31)]
TaskSeconds = Annotated[float, Meta(gt=0, le=86_400)]


class MeshConfig(Struct, frozen=True, forbid_unknown_fields=True):
    # Typical uplink of a node. By default 20 Mbit/s, scaled by the parameter count over 1.3 billion.
    uplink_bits_per_second: Annotated[float, Meta(gt=0, le=1e12)] | None = None
    # Registry size that the plan is made for. By default the size of the genesis registry.
    expected_node_count: Annotated[int, Meta(gt=0, le=20_000)] | None = None
    # Traffic cap per node and epoch, as a share of the model size.
    traffic_fraction: Annotated[float, Meta(gt=0, le=1000)] = 0.02
    # Bytes that the busiest node may send plus receive in a day. Epochs are slowed down to keep it. By default none.
    daily_traffic_bytes: Annotated[int, Meta(gt=0, lt=2**53)] | None = None
    # Size of a delta, plus that of a sketch if there are gossip rounds. By default `payload_share` sets it.
    payload_bytes: PositiveInt | None = None
    # An era without `payload_bytes` gets this payload if it fits. `loom init` sets it where that saves training time.
    max_payload_bytes: PositiveInt | None = None
    # Share of the largest payload that fits the cap. The rest lets nodes cover for slow, silent and joining ones.
    payload_share: Annotated[float, Meta(ge=0.3, le=1)] = 0.75
    # By default each era has the most groups that its registry can fill safely.
    group_count: Annotated[int, Meta(gt=0, le=256)] | None = None
    # Up to this many groups exchange whole sketches, and every node merges them. More groups merge in gossip rounds.
    max_direct_group_count: Annotated[int, Meta(ge=0, le=16)] = 3
    # Most groups that one gossip round joins.
    max_fan_in: Annotated[int, Meta(ge=2, le=16)] = 16
    # Epochs in flight. With 3, one trains while the previous one is exchanged and the one before it is finalized.
    pipeline_depth: Annotated[int, Meta(ge=1, le=3)] = 3
    # Epochs between two scheduled draws of the groups, each of which resets the residuals.
    era_epochs: Annotated[int, Meta(ge=4, lt=2**31)] = 128
    snapshot_interval_epochs: PositiveInt = 32
    # With 0, the nodes trust each other, and each is a group of its own.
    max_hostile_fraction: Annotated[float, Meta(ge=0, lt=1 / 3)] = 0.15
    # For one jury. The bound on the capture of any group in a run is four million times as large.
    max_forgery_probability: Annotated[float, Meta(ge=0, lt=1)] = 1e-9
    audit_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.01
    # An audit covers up to this many consecutive updates of a group, so that its replay rarely starts in mid-era.
    audit_run_epochs: Annotated[int, Meta(gt=0, le=1024)] = 256
    # The run ends with this epoch, and its nodes keep serving the chain. By default it has no end.
    final_epoch: Annotated[int, Meta(gt=0, lt=2**31)] | None = None
    # If set, each group's task size follows its members' speeds, so that enough of them finish in this time.
    task_seconds: TaskSeconds | None = None
    # If set, `task_seconds` is only the first guess, and tasks then last as long as an epoch needs, up to this time.
    max_task_seconds: TaskSeconds | None = None
    # With `max_task_seconds`, tasks last at least this long. `loom init` sets it to outweigh the fixed work.
    min_task_seconds: TaskSeconds | None = None

    def __post_init__(self) -> None:
        task_seconds, max_task_seconds = self.task_seconds, self.max_task_seconds
        if task_seconds and max_task_seconds and task_seconds > max_task_seconds:
            raise ValueError(f"{task_seconds=} exceeds {max_task_seconds=}")
        if (min_task_seconds := self.min_task_seconds) and max_task_seconds and min_task_seconds > max_task_seconds:
            raise ValueError(f"{min_task_seconds=} exceeds {max_task_seconds=}")


class RunConfig(Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, Meta(max_length=80)] = "loom"
    model: ModelConfig = field(default_factory=ModelConfig)
    data: DataConfig = field(default_factory=DataConfig)
    training: TrainingConfig = field(default_factory=TrainingConfig)
    mesh: MeshConfig = field(default_factory=MeshConfig)
    # A successor run starts from an exported model.safetensors with this SHA-256, stored at `data.location`.
    initial_weights_hash: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")] | None = None
    # The speed of a typical node. The task is sized for it, and forecasts assume it. By default it is estimated.
    node_tokens_per_second: Annotated[float, Meta(gt=0, le=1e9)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.initial_weights_hash and not self.data.location:
            raise ValueError(
                f"initial_weights_hash requires a data.location, which data.source={self.data.source!r} lacks"
            )
