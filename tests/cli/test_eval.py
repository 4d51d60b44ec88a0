import gzip
import itertools
import json
import math
import shutil
from pathlib import Path

import numpy as np
import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset, pin_data_config
from loom_mesh.learning.inference import LanguageModel
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.stored_runs.interface import EpochWeights
from tests.learning.test_export import MODEL, SOURCE, prepare_bpe_data, train_weights

TEXT = "def café(a):\n\treturn a + 1\n" * 3


@pytest.fixture
def chain(create_stored_chain):
    return create_stored_chain()


def evaluate(run_loom, source, *arguments):
    result = run_loom("eval --device numpy --json", source, *arguments)
    assert result.exit_status == 0, result.stderr
    return json.loads(result.stdout)


def compute_transformers_loss(model_directory, text):
    """Return the total loss of one document, and its token count."""
    torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")
    model = transformers.AutoModelForCausalLM.from_pretrained(model_directory)
    tokenizer = transformers.AutoTokenizer.from_pretrained(model_directory)
    tokens = torch.tensor([tokenizer.eos_token_id, *tokenizer(text).input_ids, tokenizer.eos_token_id])
    length, total_loss = model.config.max_position_embeddings, 0.0
    for inputs, targets in zip(tokens[:-1].split(length), tokens[1:].split(length), strict=True):
        total_loss += torch.nn.functional.cross_entropy(model(inputs[None]).logits[0], targets, reduction="sum").item()
    return total_loss, len(tokens) - 1


@pytest.mark.parametrize("source", ["directory", "shards"])
def test_trained_model_has_the_loss_of_transformers_and_completes_its_text(
    create_stored_chain, run_loom, monkeypatch, tmp_path, source
):
    (directory := tmp_path / "corpus").mkdir()
    (directory / "source.py").write_text(SOURCE * 200, encoding="utf-8")
    data = pin_data_config(prepare_bpe_data(directory) if source == "shards" else DataConfig(source, str(directory)))
    _, weights = train_weights(open_dataset(data, MODEL.vocabulary_size))
    monkeypatch.setitem(MODEL_PRESETS, "tiny", MODEL)
    path = create_stored_chain(data=data).directory.path
    for command in ("eval", "export"):  # A few epochs of the chain would leave the predictions nearly uniform.
        monkeypatch.setattr(
            f"loom_mesh.cli.{command}.load_weights", lambda *_: EpochWeights(b"", weights, lambda: None)
        )
    Path("own.py").write_text(text := SOURCE * 25 + TEXT, encoding="utf-8")
    report = evaluate(run_loom, path, "--files", "own.py", "--prompt", "def", "--max-new-tokens", 40)
    assert ("def" + report["completions"][0]["completion"]).startswith(SOURCE + "def")

    assert run_loom("export --output-directory model", path).exit_status == 0
    (total_loss, token_count), byte_count = compute_transformers_loss("model", text), len(text.encode())
    assert report["files"] == [
        {
            "path": "own.py",
            "loss": pytest.approx(total_loss / token_count, rel=0.005),
            "bits_per_byte": pytest.approx(total_loss / math.log(2) / byte_count, rel=0.005),
            "token_count": token_count,
            "byte_count": byte_count,
        }
    ]


@pytest.mark.parametrize("run_name", ["protocol_1", "protocol_2"])
def test_run_of_an_earlier_release_has_the_loss_of_its_export(run_loom, run_name):
    shutil.copytree(Path(__file__).parent / "released_runs" / run_name, ".", dirs_exist_ok=True)
    Path("own.py").write_text(TEXT, encoding="utf-8")
    (score,) = evaluate(run_loom, "node0", "--files", "own.py")["files"]
    assert run_loom("export node0 --device numpy --output-directory model").exit_status == 0
    total_loss, token_count = compute_transformers_loss("model", TEXT)
    assert score["loss"] == pytest.approx(total_loss / token_count, rel=0.001)


def test_url_and_directory_give_the_same_result_for_the_selected_epoch(chain, start_api, run_loom):
    Path("own.py").write_text(TEXT, encoding="utf-8")
    url, options = start_api(chain.append_epochs(2)), ("--files", "own.py", "--prompt", "", "--max-new-tokens", 3)
    report, latest_report = evaluate(run_loom, url, "--epoch", 1, *options), evaluate(run_loom, url, *options)
    assert report == evaluate(run_loom, chain.directory.path, "--epoch", 1, *options)
    assert (report["hash"], latest_report["epoch"]) == (chain.tips[1].state.block_hash.hex(), 2)
    assert report["files"] != latest_report["files"]
    row = run_loom("eval --device numpy", url, *options).stdout.splitlines()[4]
    score = latest_report["files"][0]
    assert row.split() == [f"{score['loss']:.4f}", f"{score['bits_per_byte']:.4f}", "85", "84", "own.py"]


def test_altered_weights_are_refused(chain, start_api, run_loom):
    earlier_content = b"".join(chain.learner.serialize_checkpoint(chain.tip.checkpoint))
    chain.append_epochs(1).learner.serialize_checkpoint = lambda checkpoint: [earlier_content]
    result = run_loom("eval --device numpy --prompt a", start_api(chain))
    assert (result.exit_status, result.stdout) == (1, "")
    assert "do not match weights_root" in result.stderr


def test_every_format_of_a_document_has_the_same_score(chain, run_loom):
    Path("project").mkdir()
    Path("project/table.csv").write_text("a,b")
    contents = {
        "Makefile": TEXT.encode(),
        "windows.txt": TEXT.replace("\n", "\r\n").encode("utf-8-sig"),
        "array.json": json.dumps([{"text": TEXT}, {"text": None}], indent=2).encode(),
        "test.jsonl.gz": gzip.compress(json.dumps({"content": TEXT}).encode()),
    }
    other_contents = {"project/a.py": TEXT.encode(), "project/b.py": b"caf\xe9", "project/package.json": b'{\n"a": 1}'}
    for name, content in (contents | other_contents).items():
        Path(name).write_bytes(content)
    result = run_loom("eval --device numpy --json", chain.directory.path, "--files", *contents, "project")
    scores = json.loads(result.stdout)["files"]
    assert [score.pop("path") for score in scores] == [*contents, "project"]
    assert scores == [scores[0]] * 5
    assert result.stderr.count("warning: skipped project") == 2
    assert "not read in project: 1 .csv" in result.stderr


def test_document_of_several_chunks_has_one_separator(chain, run_loom, monkeypatch):
    Path("own.py").write_text(TEXT, encoding="utf-8")
    expected = evaluate(run_loom, chain.directory.path, "--files", "own.py")
    monkeypatch.setattr("loom_mesh.learning.data.documents.MAX_CHUNK_LENGTH", 9)
    assert evaluate(run_loom, chain.directory.path, "--files", "own.py") == expected


def test_invalid_input_names_its_cause(chain, run_loom):
    files = {
        "empty.txt": (b"", "empty.txt contains no text"),
        "utf16.txt": (TEXT.encode("utf-16"), "utf16.txt is not UTF-8 text"),
        "fields.jsonl": (b'{"body": "a"}', "the fields are ['body']"),
        "truncated.jsonl": (b'{"text": "a"}\n{"text": "', "truncated.jsonl, line 2"),
        "surrogate.jsonl": (b'{"text": "a"}\n{"text": "\\ud800"}', "record 2: the text is not valid UTF-8"),
        "separator.jsonl": (b'{"text": "a\\u0000"}', "record 1: the text encodes to a special token"),
    }
    for name, (content, _) in files.items():
        Path(name).write_bytes(content)
    Path("own.py").write_text(TEXT, encoding="utf-8")
    assert run_loom("data prepare own.py --output-directory shards").exit_status == 0
    for arguments, expected in {
        **{f"--files {name}": message for name, (_, message) in files.items()},
        "--files missing.py": "missing.py: No such file",
        "--files shards": "pass the original files",
        "": "pass --files, --prompt or both",
        "--prompt \udcff": "is not valid UTF-8",
        "--prompt a --epoch 1": "epoch=1 is after",
        "--prompt a --temperature nan": "'nan' is not a finite number",
    }.items():
        result = run_loom("eval --device numpy", chain.directory.path, *arguments.split())
        assert (result.exit_status, result.stdout) == (2, ""), arguments
        assert expected in result.stderr


def test_completion_is_escaped_and_ends_at_the_separator(chain, run_loom, monkeypatch):
    tokens = "\x1b[2J\r\x9b\u202e\n\ta".encode() + b"\xc3\0later"
    monkeypatch.setattr(LanguageModel, "generate_tokens", lambda *_: iter(tokens))
    result = run_loom("eval --device numpy", chain.directory.path, "--prompt", "x" * 33)
    assert result.stdout.endswith("x\\x1b[2J\\r\\x9b\\u202e\n\ta\ufffd\n")
    assert "has 33 tokens; the model reads the last 32" in result.stderr


def test_samples_follow_the_softmax_at_the_temperature(chain, monkeypatch):
    monkeypatch.setattr("loom_mesh.learning.model.Decoder.compute_logits", lambda *_: np.log([1, 9, 1000]))
    weights = chain.learner.get_weights(chain.tip.checkpoint)
    model = LanguageModel(chain.genesis.config.model, select_backend("numpy"), weights)
    first, repeated, other = (
        list(itertools.islice(model.generate_tokens([1], 2, 2.0, seed), 1000)) for seed in (0, 0, 1)
    )
    assert first == repeated != other
    assert np.bincount(first) == pytest.approx([250, 750], abs=55)  # Four standard deviations.
