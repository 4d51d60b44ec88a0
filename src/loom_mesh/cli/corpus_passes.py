"""Reports how often a run reads its training data, for `loom plan` and `loom init`."""

from loom_mesh.chain.config import RunConfig
from loom_mesh.cli.forecast import Forecast
from loom_mesh.cli.formatting import describe_error, print_fields, print_warning
from loom_mesh.cli.resources import get_epoch_count
from loom_mesh.learning.data.dataset import count_training_tokens

MAX_USEFUL_PASS_COUNT = 4  # Up to here, repeated tokens train about as well as new ones (arXiv:2305.16264).
_LABEL = "Passes over the corpus"


def print_with_corpus_passes(fields: list[tuple[str, object]], config: RunConfig, forecast: Forecast) -> bool:
    """Print `fields` and the passes over each data set, then a warning for each that the run repeats too often.

    Return whether the run has stored data, and this machine can read it.
    """
    try:
        token_counts = count_training_tokens(config.data)
    except (ValueError, OSError) as error:  # A plan may precede its data.
        print_fields([*fields, (_LABEL, f"unknown: {describe_error(error)}")])
        return False
    mixture, epoch_count = config.data.mixture, get_epoch_count(config)
    total_weight = sum(item.weight for item in mixture)
    shares = {repr(item.directory): item.weight / total_weight for item in mixture} or {"the data": 1.0}
    rows: list[tuple[str, object]] = []
    warnings = []
    for (name, share), token_count in zip(shares.items(), token_counts, strict=False):
        pass_count = share * forecast.assigned_token_count * epoch_count / max(1, token_count)
        text = f"{pass_count:,.2f} in {epoch_count:,} epochs; {name} has {token_count:,} training tokens"
        rows.append(("" if rows else _LABEL, text))
        if pass_count > MAX_USEFUL_PASS_COUNT:
            useful_epoch_count = max(1, int(epoch_count * MAX_USEFUL_PASS_COUNT / pass_count))
            warnings.append(
                f"the run repeats {name} {pass_count:,.1f} times in {epoch_count:,} epochs, and more than "
                f"{MAX_USEFUL_PASS_COUNT} passes risk overfitting; add data, or set mesh.final_epoch to at most "
                f"{useful_epoch_count:,}"
            )
    print_fields([*fields, *rows])
    for warning in warnings:
        print_warning(warning)
    return bool(token_counts)
