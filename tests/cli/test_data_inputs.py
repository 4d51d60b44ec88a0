"""Pipes, damaged archives, line endings and many files as the inputs of `loom eval`, `plan` and `data prepare`."""

import contextlib
import gc
import gzip
import itertools
import json
import os
import random
import sys
from pathlib import Path

import pytest

from loom_mesh.learning.data import prepare
from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.documents import read_documents
from loom_mesh.learning.data.evaluation_set import read_evaluation_set
from loom_mesh.learning.data.tokenizer import ByteTokenizer, create_byte_tokenizer_definition

RECORDS = b'{"text": "first"}\n{"text": "second"}\n'


@pytest.fixture
def create_pipe(tmp_path):
    if not Path("/dev/fd").is_dir():
        pytest.skip("pipes have no paths")

    def create(name, content):
        reader, writer = os.pipe()
        cleanup.callback(os.close, reader)
        os.write(writer, content)
        os.close(writer)
        (tmp_path / name).symlink_to(f"/dev/fd/{reader}")
        return tmp_path / name

    with contextlib.ExitStack() as cleanup:
        yield create


def read_tokens(path, text_field):
    return read_evaluation_set(path, ByteTokenizer(), text_field, pytest.fail).tokens.tobytes()


@pytest.mark.parametrize(
    ("name", "content", "text_field"),
    [("stdin", RECORDS, "text"), ("a.jsonl", RECORDS, None), ("a.jsonl.gz", gzip.compress(RECORDS, mtime=0), None)],
    ids=["stdin", "named", "compressed"],
)
def test_eval_reads_the_records_of_a_pipe(create_pipe, name, content, text_field):
    assert read_tokens(create_pipe(name, content), text_field) == b"\0first\0second\0"


def test_eval_scores_no_syntax_of_records(create_pipe):
    assert read_tokens(create_pipe("text", b"{ first }"), None) == b"\0{ first }\0"
    with pytest.raises(DataError, match=r"stdin starts like JSON records.*--text-field"):
        read_tokens(create_pipe("stdin", RECORDS), None)
    with pytest.raises(DataError, match=r"a\.csv, line 1: expected one JSON object"):
        read_tokens(create_pipe("a.csv", b"id,text\n1,first\n"), "text")


def test_prepare_refuses_a_pipe(run_loom, create_pipe):
    result = run_loom("data prepare --output-directory shards", create_pipe("a.json", RECORDS))
    assert result.exit_status == 2 and "a.json is not a regular file" in result.stderr


def test_plan_reads_piped_settings(run_loom, create_pipe):
    path = create_pipe("settings", Path("run.toml").read_bytes())
    assert run_loom("plan --node-count 4", path) == run_loom("plan --node-count 4 run.toml")


@pytest.mark.parametrize("zeroed_index", [1, 2])
def test_zeroed_gzip_member_is_an_error(tmp_path, zeroed_index):
    text = random.Random(0).randbytes(2**20).hex()
    members = [
        gzip.compress(RECORDS),
        gzip.compress(json.dumps({"text": text}).encode() + b"\n"),
        gzip.compress(RECORDS),
    ]
    (path := tmp_path / "a.jsonl.gz").write_bytes(b"".join(members))
    assert read_tokens(path, None) == f"\0first\0second\0{text}\0first\0second\0".encode()
    members[zeroed_index] = bytes(len(members[zeroed_index]))
    path.write_bytes(b"".join(members))
    with pytest.raises(DataError, match="cannot read"):
        list(read_documents(path, None))


def test_prepare_counts_the_documents_whose_line_endings_it_converts(run_loom):
    Path("code").mkdir()
    for name, content in {"a.sh": b"50%\r100%\n", "b.py": b"b\n", "c.jsonl": RECORDS + rb'{"text": "a\r\nb"}'}.items():
        Path("code", name).write_bytes(content)
    assert "converted to LF in 2 documents" in run_loom("data prepare code --output-directory shards").stdout


def test_prepare_refuses_a_vocabulary_that_no_model_can_have(run_loom):
    pytest.importorskip("tokenizers")
    Path("tokenizer.json").write_bytes(create_byte_tokenizer_definition(2**17 + 1).content)
    Path("a.py").write_text("a")
    result = run_loom("data prepare a.py --output-directory shards --tokenizer tokenizer.json --separator-token", "\0")
    assert result.exit_status == 2 and "vocabulary_size=131073" in result.stderr


def test_prepare_keeps_no_object_for_each_file(tmp_path, monkeypatch):
    def record_block_count(*arguments):
        if next(call_numbers) % 1000 == 0 or not block_counts[-1]:
            gc.collect()  # It also empties the interpreter's free lists.
            block_counts[-1] = max(block_counts[-1], sys.getallocatedblocks())
        return read_documents(*arguments)

    block_counts, call_numbers, file_count = [], itertools.count(), 3000
    monkeypatch.setattr(prepare, "read_documents", record_block_count)
    for count in (100, 100, file_count):  # The first run fills caches. Duplicates need no memory as documents.
        for index in range(count):
            (directory := tmp_path / f"code{count}" / str(index // 100)).mkdir(parents=True, exist_ok=True)
            (directory / f"{index % 100}.py").write_text("a")
        block_counts.append(0)
        prepare.prepare_shards([directory.parent], tmp_path / f"shards{len(block_counts)}")
    assert block_counts[2] - block_counts[1] < file_count
