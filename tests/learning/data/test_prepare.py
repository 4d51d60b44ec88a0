import codecs
import gzip
import json
import sys

import pytest

from loom_mesh.learning.data import prepare
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.data.prepare import prepare_shards

DOCUMENTS = [f"def función_{index}():\n    return '<|endoftext|> \u2028 {index}'\n" for index in range(50)]
JSON_LINES = "".join(json.dumps({"id": 1, "text": text}, ensure_ascii=False) + "\n" for text in DOCUMENTS).encode()
BYTE_TOKENS = list("".join(text + "\0" for text in DOCUMENTS).encode())


def prepare_tokens(input_path, output_directory, **options):
    summary = prepare_shards([input_path], output_directory, **options)
    dataset = open_dataset(DataConfig("shards", str(output_directory), summary.content_hash), summary.vocabulary_size)
    return dataset.read_windows([0], summary.token_count)[0].tolist(), summary


@pytest.fixture
def json_lines_path(tmp_path):
    (tmp_path / "input.jsonl").write_bytes(JSON_LINES)
    return tmp_path / "input.jsonl"


@pytest.mark.parametrize(
    ("file_name", "content"),
    [
        ("clean.jsonl", JSON_LINES),
        ("Windows é.JSONL", codecs.BOM_UTF8 + JSON_LINES.replace(b"\n", b"\r\n \r\n").rstrip()),
        ("crlf_in_text.ndjson", JSON_LINES.replace(rb"\n", rb"\r\n")),
        ("null_and_duplicates.jsonl", b'{"text": null}\n' + JSON_LINES * 2),
        ("compressed.jsonl.gz", gzip.compress(JSON_LINES)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_json_lines_variants_give_the_same_tokens(tmp_path, monkeypatch, file_name, content):
    monkeypatch.setattr(prepare, "BATCH_BYTES", 100)
    (tmp_path / file_name).write_bytes(content)
    assert prepare_tokens(tmp_path / file_name, tmp_path / "output", shard_bytes=400)[0] == BYTE_TOKENS


def test_parquet_gives_the_same_tokens(tmp_path):
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    path = tmp_path / "input.parquet"
    parquet.write_table(pyarrow.table({"body": [None, *DOCUMENTS]}), path, row_group_size=7)
    assert prepare_tokens(path, tmp_path / "output", text_field="body")[0] == BYTE_TOKENS
    path.write_bytes(path.read_bytes()[:-10])
    with pytest.raises(DataError, match="as Parquet"):
        prepare_shards([path], tmp_path / "truncated")


def test_source_directory_reports_what_it_drops(tmp_path, capsys):
    contents = {"a.py": b"a\n", "b.rs": b"b\n", "c.py": b"a\r\n", "d.py": b"", "e.py": b"caf\xe9", "f.png": b"image"}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    tokens, summary = prepare_tokens(tmp_path, tmp_path / "output", show_progress=True)
    assert sorted(bytes(tokens).split(b"\0")) == [b"", b"a\n", b"b\n"]
    assert (summary.document_count, summary.duplicate_document_count, summary.empty_document_count) == (2, 1, 1)
    assert ["e.py is not UTF-8" in message for message in summary.skipped_file_errors] == [True]
    assert "100%" in capsys.readouterr().err


@pytest.mark.parametrize("added_token_count", [0, 66_000], ids=["16-bit", "32-bit"])
def test_tokens_decode_to_the_documents(tmp_path, json_lines_path, added_token_count):
    tokenizers = pytest.importorskip("tokenizers")
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(DOCUMENTS, vocab_size=300, show_progress=False)
    tokenizer.add_tokens([f"<unused {index}>" for index in range(added_token_count)])
    tokenizer.add_special_tokens(["<|endoftext|>"])
    tokenizer.enable_truncation(4)
    tokenizer.enable_padding(length=100)
    tokenizer.save(str(tmp_path / "tokenizer.json"))

    tokens, _ = prepare_tokens(json_lines_path, tmp_path / "output", tokenizer=tmp_path, shard_bytes=400)
    assert tokens.count(tokenizer.token_to_id("<|endoftext|>")) == len(DOCUMENTS)
    assert tokenizer.decode(tokens) == "".join(DOCUMENTS)
    with pytest.raises(DataError, match="has no token <end>"):
        prepare_shards([json_lines_path], tmp_path / "other", tokenizer=tmp_path, separator_token="<end>")
    with pytest.raises(DataError, match="cannot load tokenizer"):
        prepare_shards([json_lines_path], tmp_path / "other", tokenizer=tmp_path / "missing.json")


@pytest.mark.parametrize(
    ("file_name", "content", "message"),
    [
        ("a.jsonl", b'{"text": "a"}\n{"text": "b', "line 2: expected one JSON object"),
        ("a.jsonl", b'[{"text": "a"}]', "line 1: expected one JSON object"),
        ("a.jsonl", b'{"body": "a"}', r"fields are \['body'\]; set text_field"),
        ("a.jsonl", b'{"text": "a", "code": "b"}', "exactly one field"),
        ("a.jsonl", b'{"text": "a"}\n{"code": "b"}', "line 2: expected exactly one field named 'text'"),
        ("a.jsonl", b'{"text": 5}', "has type int"),
        ("a.jsonl", b'{"text": "caf\xe9"}', "UTF-8"),
        ("a.jsonl.gz", gzip.compress(JSON_LINES, mtime=0)[:30], "cannot read"),
        ("a.jsonl", b"\n", "contain no text"),
        ("a.py", "text".encode("utf-16-le"), "NUL bytes"),
        ("a.json", b'{"text": "a"}', "none of the suffixes"),
    ],
)
def test_bad_input_is_refused_without_output(tmp_path, file_name, content, message):
    (tmp_path / file_name).write_bytes(content)
    with pytest.raises(DataError, match=message):
        prepare_shards([tmp_path / file_name], tmp_path / "output")
    assert [path.name for path in tmp_path.iterdir()] == [file_name]


def test_only_an_empty_output_directory_is_used(tmp_path, json_lines_path):
    (tmp_path / "output").mkdir()
    assert prepare_tokens(json_lines_path, tmp_path / "output")[0] == BYTE_TOKENS
    with pytest.raises(FileExistsError, match="not an empty directory"):
        prepare_shards([json_lines_path], tmp_path / "output")


def test_missing_extra_names_the_install_command(tmp_path, json_lines_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "tokenizers", None)
    with pytest.raises(DataError, match=r"loom-mesh\[data\]"):
        prepare_shards([json_lines_path], tmp_path / "output", tokenizer=tmp_path)
