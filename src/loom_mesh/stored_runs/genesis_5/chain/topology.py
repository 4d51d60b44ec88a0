"""The gossip rounds of an era, as a graph of roles and their outputs.

Roles 0 to `group_count - 1` train, and each outputs one part per slice. Every later role is a merge, which averages one
slice and outputs one part. The first round has one merge per row of groups and slice. If there are several rows, a
second round averages the rows. Without rows, the exchange is direct: the delta consists of the sketches themselves.
"""

from collections import Counter
from collections.abc import Container

from loom_mesh.stored_runs.genesis_5.chain.bitmaps import build_mask, decode_mask
from loom_mesh.stored_runs.genesis_5.chain.records import Manifest, Record, list_merged_groups

MAX_MERGER_MISS_COUNT = 3  # Consecutive blocks without a merge's output, after which another group takes it over.


class Topology(Record, frozen=True):
    group_count: int
    slice_count: int
    row_count: int

    @property
    def round_count(self) -> int:
        return min(self.row_count, 2)

    @property
    def fan_ins(self) -> tuple[int, ...]:
        """By round, the most inputs of a merge."""
        return (-(-self.group_count // max(1, self.row_count)), self.row_count)[: self.round_count]

    @property
    def merge_count(self) -> int:
        return (self.row_count + (self.row_count > 1)) * self.slice_count

    @property
    def output_count(self) -> int:
        return self.group_count * self.slice_count + self.merge_count

    @property
    def delta_outputs(self) -> range:
        return range(self.output_count - self.slice_count if self.row_count else 0, self.output_count)

    def get_role(self, output: int) -> int:
        merge = output - self.group_count * self.slice_count
        return output // self.slice_count if merge < 0 else self.group_count + merge

    def get_stage(self, role: int) -> int:
        """Return 0 for training, or the number of the merge's round."""
        return (role >= self.group_count) + (role >= self.group_count + self.row_count * self.slice_count)

    def list_inputs(self, role: int) -> range:
        """Return the outputs that the merge `role` averages."""
        merge, sketch_count = role - self.group_count, self.group_count * self.slice_count
        first_round_count = self.row_count * self.slice_count
        if merge < first_round_count:
            return range(merge, sketch_count, first_round_count)
        return range(sketch_count + merge % self.slice_count, sketch_count + first_round_count, self.slice_count)

    def list_initial_mergers(self) -> tuple[int, ...]:
        return tuple(merge % self.group_count for merge in range(self.merge_count))

    def list_missing_merges(self, manifest: Manifest) -> list[int]:
        """Return the merges whose output a block lacks, or which lack most of the groups that other slices have."""
        masks = {entry.slice_index: decode_mask(entry.contributors) for entry in manifest}
        merged_mask, missing = build_mask(list_merged_groups(manifest)), []
        for merge in range(self.merge_count):
            row, slice_index = divmod(merge, self.slice_count)
            is_last = merge >= self.merge_count - self.slice_count
            expected = merged_mask & (-1 if is_last else build_mask(range(row, self.group_count, self.row_count)))
            is_known = is_last or slice_index in masks  # A missing slice says nothing about the first of two rounds.
            if is_known and 2 * (masks.get(slice_index, 0) & expected).bit_count() <= expected.bit_count():
                missing.append(merge)
        return missing

    def rotate_mergers(
        self, mergers: tuple[int, ...], miss_counts: dict[int, int], omitted_groups: Container[int]
    ) -> tuple[int, ...]:
        """Move each merge that keeps failing. It skips `omitted_groups`, whose updates the latest blocks lack.

        Only a merge's first move considers the load, since the group that it has just left has the fewest merges.
        """
        groups, initial_groups = list(mergers), self.list_initial_mergers()
        for merge in sorted(merge for merge, count in miss_counts.items() if count >= MAX_MERGER_MISS_COUNT):
            others = [(groups[merge] + offset) % self.group_count for offset in range(1, self.group_count)]
            others = [group for group in others if group not in omitted_groups] or others
            is_first_move = groups[merge] == initial_groups[merge]
            penalties = Counter(groups if is_first_move else [initial_groups[merge]])
            groups[merge] = min(others, key=penalties.__getitem__, default=groups[merge])
        return tuple(groups)
