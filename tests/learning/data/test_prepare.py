import codecs
import contextlib
import gzip
import json
import random
import re
import sys
import tracemalloc

import pytest

from loom_mesh.cli.main import main
from loom_mesh.learning.data import documents, prepare
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.data.documents import zstd
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.data.tokenizer import create_byte_tokenizer_definition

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
        ("two_frames.jsonl.zst", zstd.compress(JSON_LINES[:99]) + zstd.compress(JSON_LINES[99:])),
        ("lines.json", JSON_LINES),
        ("array.json", json.dumps([{"text": text, "flag": True} for text in DOCUMENTS], indent=2).encode()),
        ("odd_fields.jsonl", JSON_LINES.replace(b'"id": 1', b'"id": [NaN, 1e999, "\\ud800\xff", %b]' % (b"9" * 5000))),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_json_lines_variants_give_the_same_tokens(tmp_path, monkeypatch, file_name, content):
    monkeypatch.setattr(prepare, "BATCH_BYTES", 100)
    monkeypatch.setattr(documents, "_READ_LENGTH", 7)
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


def test_source_directory_reports_what_it_drops(tmp_path):
    contents = {"a.py": b"a\n", "b.rs": b"b\n", "c.py": b"a\r\n", "d.py": b"", "e.py": b"caf\xe9", "f.png": b"image"}
    contents |= {
        ".hidden.py": b"c",
        "package.json": b'{"name": "a"}',
        "g.jsonl": b'{"text": "\xe9"}\n{"text": "\\u0000"}',
    }
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    tokens, summary = prepare_tokens(tmp_path, tmp_path / "output", show_progress=True)
    assert sorted(bytes(tokens).split(b"\0")) == [b"", b"a\n", b"b\n"]
    assert (summary.document_count, summary.duplicate_document_count, summary.empty_document_count) == (2, 1, 1)
    file_errors, record_errors = sorted(summary.skipped_file_errors), summary.skipped_record_errors
    expected_texts = [
        "e.py is not UTF-8",
        "package.json, line 1",
        "record 1: the text is not valid",
        "record 2: the text encodes to a special",
    ]
    assert all(text in message for text, message in zip(expected_texts, file_errors + record_errors, strict=True))
    assert summary.omitted_file_counts == {".png": 1, "hidden": 1}


def write_tokenizer(directory, document, special_tokens):
    """The file is written directly, so that these tests run with every release of `tokenizers`."""
    pytest.importorskip("tokenizers")
    flags = {"special": True, **dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)}
    added_tokens = [{"id": token_id, "content": token, **flags} for token, token_id in special_tokens.items()]
    (directory / "tokenizer.json").write_text(json.dumps({"version": "1.0", **document, "added_tokens": added_tokens}))


def test_unigram_text_never_becomes_a_special_token_and_unknown_tokens_are_counted(tmp_path):
    vocabulary = ["<unk>", "</s>", *"as</> "]
    model = {"type": "Unigram", "unk_id": 0, "vocab": [[token, -3.0 * (len(token) == 1)] for token in vocabulary]}
    write_tokenizer(tmp_path, {"model": model}, {"<unk>": 0, "</s>": 1})
    (tmp_path / "input.txt").write_text("<s>a</s> {a}")
    tokens, summary = prepare_tokens(tmp_path / "input.txt", tmp_path / "output", tokenizer=tmp_path)
    assert [vocabulary[token] for token in tokens] == [*"<s>a</s> ", "<unk>", "a", "<unk>", "</s>"]
    assert summary.unknown_token_count == 2


@pytest.mark.parametrize("has_tokenizer", [False, True])
def test_fill_in_the_middle_reorders_a_share_of_the_documents(tmp_path, json_lines_path, has_tokenizer):
    write_tokenizer(tmp_path, json.loads(create_byte_tokenizer_definition().content), {"\0": 0})
    options = {"tokenizer": tmp_path, "separator_token": "\0"} if has_tokenizer else {}
    tokens, summary = prepare_tokens(json_lines_path, tmp_path / "output", fill_in_middle_rate=0.5, **options)
    assert summary.vocabulary_size == 256 + 3 * has_tokenizer
    stream = bytes(token - 3 * (token > 255) for token in tokens)
    restored, reordered_count = re.subn(rb"(?s)\xfd(.*?)\xfe(.*?)\xff([^\0]*)", rb"\1\3\2", stream)
    assert list(restored) == BYTE_TOKENS
    assert 15 < reordered_count < 35


@pytest.mark.parametrize("separator_id", [300, 66_000], ids=["16-bit", "32-bit"])
def test_tokens_decode_to_the_documents(tmp_path, json_lines_path, separator_id):
    document = json.loads(create_byte_tokenizer_definition(separator_id).content)
    document["truncation"] = {"max_length": 4, "strategy": "LongestFirst", "stride": 0, "direction": "Right"}
    document["padding"] = {
        "strategy": {"Fixed": 100},
        "direction": "Right",
        "pad_id": 1,
        "pad_type_id": 0,
        "pad_token": "a",
    }
    write_tokenizer(tmp_path, document, {"<|endoftext|>": separator_id})
    tokens, _ = prepare_tokens(json_lines_path, tmp_path / "output", tokenizer=tmp_path, shard_bytes=400)
    assert tokens == [token or separator_id for token in BYTE_TOKENS]
    with pytest.raises(DataError, match="has no token <end>"):
        prepare_shards([json_lines_path], tmp_path / "other", tokenizer=tmp_path, separator_token="<end>")
    with pytest.raises(DataError, match="cannot load tokenizer"):
        prepare_shards([json_lines_path], tmp_path / "other", tokenizer=tmp_path / "missing.json")


@pytest.mark.parametrize(
    ("file_name", "content", "message"),
    [
        ("a.jsonl", b'{"text": "a"}\n{"text": "b', "line 2: expected one JSON object"),
        ("a.jsonl", b'["a"]', "line 1: expected one JSON object"),
        ("a.json", b'[{"text": "a"},\n{"text": "b"}', "line 2: .*Expecting ',' or"),
        ("a.jsonl.zst", zstd.compress(JSON_LINES)[:-5], "cannot read"),
        ("a.jsonl", b'{"body": "a"}', r"fields are \['body'\]; set text_field"),
        ("a.jsonl", b'{"text": "a", "code": "b"}', "exactly one field"),
        ("a.jsonl", b'{"text": "a"}\n{"code": "b"}', "line 2: expected exactly one field named 'text'"),
        ("a.jsonl", b'{"text": 5}', "has type int"),
        ("a.jsonl", b'{"text": "caf\xe9"}', "UTF-8"),
        ("a.jsonl.gz", gzip.compress(JSON_LINES, mtime=0)[:30], "cannot read"),
        ("a.jsonl", b"\n", "contain no text"),
        ("a.py", "text".encode("utf-16-le"), "NUL bytes"),
        ("a.csv", b"text", "none of the suffixes"),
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


def create_tokenizer_document(kind):
    if kind == "byte_level":
        document = json.loads(create_byte_tokenizer_definition().content)
        document["model"]["vocab"] |= {"</s>": 256, "Ġa": 257}
        document["model"]["merges"] = ["Ġ a"]
        document["pre_tokenizer"] |= {"use_regex": True}
        return document, {"</s>": 256}
    tokens = ["</s>", *(f"<0x{byte:02X}>" for byte in range(256)), "▁", "a", "b", "▁a"]
    vocabulary = {token: index for index, token in enumerate(tokens)}
    decoders = [
        {"type": "Replace", "pattern": {"String": "▁"}, "content": " "},
        {"type": "ByteFallback"},
        {"type": "Fuse"},
        {"type": "Strip", "content": " ", "start": 1, "stop": 0},
    ]
    document = {
        "model": {"type": "BPE", "vocab": vocabulary, "merges": ["▁ a"], "byte_fallback": True},
        "decoder": {"type": "Sequence", "decoders": decoders},
    }
    if kind == "metaspace":
        document["pre_tokenizer"] = {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first", "split": False}
    else:
        steps = [{"type": "Prepend", "prepend": "▁"}, {"type": "Replace", "pattern": {"String": " "}, "content": "▁"}]
        document["normalizer"] = {"type": "Sequence", "normalizers": steps}
    return document, {"</s>": 0}


def decode_documents(tokens, kind, tokenizer_path):
    """Undo fill-in-the-middle and decode, without the `tokenizers` library."""
    if kind == "bytes":
        values = {index: bytes([index]) for index in range(256)}
    else:
        document = json.loads(tokenizer_path.read_text())
        values = {index: bytes([index]) for index in range(256)} | {257: b" a"}
        if kind != "byte_level":
            values = {index: token.replace("▁", " ").encode() for token, index in document["model"]["vocab"].items()}
            values |= {byte + 1: bytes([byte]) for byte in range(256)}
        values |= zip(
            (item["id"] for item in document["added_tokens"]), (b"\0", b"\xfd", b"\xfe", b"\xff"), strict=True
        )
    stream = re.sub(rb"(?s)\xfd(.*?)\xfe(.*?)\xff([^\0]*)", rb"\1\3\2", b"".join(map(values.get, tokens)))
    return [text[kind in ("metaspace", "prepend") :] for text in stream.decode().split("\0")[:-1]]


@pytest.mark.parametrize("fill_in_middle_rate", [0, 1])
@pytest.mark.parametrize("kind", ["bytes", "byte_level", "metaspace", "prepend"])
def test_random_text_round_trips(tmp_path, monkeypatch, kind, fill_in_middle_rate):
    monkeypatch.setattr("loom_mesh.learning.data.encoding.MAX_PIECE_LENGTH", 16)
    monkeypatch.setattr(documents, "MAX_CHUNK_LENGTH", 60)
    generator, options = random.Random(0), {}
    alphabet = [*"aab  \n\té€你😀\x04\u2028", "</s>", "<fim_prefix>", "\ra"]
    texts = [f"{index}" + "".join(generator.choices(alphabet, k=generator.randrange(60))) for index in range(200)]
    (path := tmp_path / "input.jsonl").write_text("\n".join(json.dumps({"text": text}) for text in texts))
    if kind != "bytes":
        write_tokenizer(tmp_path, *create_tokenizer_document(kind))
        options = {"tokenizer": tmp_path}
    tokens, summary = prepare_tokens(path, tmp_path / "output", fill_in_middle_rate=fill_in_middle_rate, **options)
    assert decode_documents(tokens, kind, tmp_path / "output/tokenizer.json") == texts
    assert (summary.document_count, summary.altered_document_count) == (200, 0)


def test_characters_outside_the_vocabulary_are_reported(tmp_path, capsys):
    document, special_tokens = create_tokenizer_document("byte_level")
    document["model"]["vocab"]["unused"] = document["model"]["vocab"].pop("x")
    write_tokenizer(tmp_path, document, special_tokens)
    (path := tmp_path / "input.jsonl").write_text('{"text": "a"}\n{"text": "axbx"}')
    assert main(["data", "prepare", str(path), f"--tokenizer={tmp_path}", f"--output-directory={tmp_path}/out"]) == 0
    assert re.search(r"(?s)record 2: .*'axbx' as 'ab'.*altered 1 documents.*'x' \(2\)", capsys.readouterr().err)


def test_large_source_file_is_one_document_in_bounded_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(documents, "MAX_CHUNK_LENGTH", 9999)
    monkeypatch.setattr(prepare, "BATCH_BYTES", 9999)
    content = "value = 'é'\n".encode() * 400_000
    (tmp_path / "a.txt").write_bytes(content)
    (tmp_path / "b.txt").write_bytes(codecs.BOM_UTF8 + content.replace(b"\n", b"\r\n"))
    (tmp_path / "c.txt").write_bytes(content + b"\xff")
    tracemalloc.start()
    try:
        summary = prepare_shards([tmp_path], tmp_path / "output")
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    (shard_path,) = (tmp_path / "output/shards").iterdir()
    assert shard_path.read_bytes()[: summary.token_count] == content + b"\0"
    assert (summary.duplicate_document_count, len(summary.skipped_file_errors)) == (1, 1)
    assert peak_bytes < len(content) / 2


def test_oversized_record_is_refused(tmp_path, monkeypatch, json_lines_path):
    monkeypatch.setattr(documents, "MAX_RECORD_LENGTH", 20)
    with pytest.raises(DataError, match=r"line 1: .*longer than 20"):
        prepare_shards([json_lines_path], tmp_path / "output")


def test_parquet_checksums_are_verified(tmp_path):
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    path, options = tmp_path / "input.parquet", {"compression": "none", "write_statistics": False}
    parquet.write_table(pyarrow.table({"text": ["RETRY"]}), path, write_page_checksum=True, **options)
    path.write_bytes(path.read_bytes().replace(b"RETRY", b"SETRY"))
    with pytest.raises(DataError, match="checksum"):
        prepare_shards([path], tmp_path / "output")


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize(
    ("file_name", "content", "message"),
    [
        ("a.json", b'{"text": "a\n' + JSON_LINES, "line 1"),
        ("a.json", b"garbage\n" + JSON_LINES, "line 1"),
        ("a.json", b'[\n {\n  "text": "a" "b"},\n {"text": "c"}]', "line 2"),
        ("a.jsonl.gz", b"", "is empty"),
        ("a.jsonl", JSON_LINES.decode().encode("utf-16"), "UTF-16"),
        ("a.jsonl", 2 * JSON_LINES.replace(b'"text"', b'"body"'), "set text_field"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_damaged_corpus_stops_the_command_beside_an_intact_one(
    tmp_path, json_lines_path, file_name, content, message, is_named
):
    (tmp_path / file_name).write_bytes(content)
    with pytest.raises(DataError, match=message):
        prepare_shards([json_lines_path, tmp_path / file_name] if is_named else [tmp_path], tmp_path / "output")


def test_data_files_of_a_source_tree_are_skipped_and_reported(tmp_path):
    contents = {"log.jsonl": b'{"epoch": 1}', "map.json.gz": gzip.compress(b'{\n"a": 1}'), "empty.jsonl": b""}
    for name, content in (contents | {"main.py": b"pass\n" * 100}).items():
        (tmp_path / name).write_bytes(content)
    summary = prepare_shards([tmp_path], tmp_path / "output")
    assert (summary.document_count, len(summary.skipped_file_errors)) == (1, 3)


def test_tokenizer_that_marks_every_word_keeps_the_spaces_of_a_long_document(tmp_path, monkeypatch):
    monkeypatch.setattr("loom_mesh.learning.data.encoding.MAX_PIECE_LENGTH", 16)
    document, special_tokens = create_tokenizer_document("metaspace")
    steps = [{"type": "WhitespaceSplit"}, document["pre_tokenizer"] | {"prepend_scheme": "always", "split": True}]
    write_tokenizer(
        tmp_path, document | {"pre_tokenizer": {"type": "Sequence", "pretokenizers": steps}}, special_tokens
    )
    (tmp_path / "input.txt").write_text(text := " ".join(["ab"] * 40))
    tokens, _ = prepare_tokens(tmp_path / "input.txt", tmp_path / "output", tokenizer=tmp_path, fill_in_middle_rate=0)
    assert decode_documents(tokens, "metaspace", tmp_path / "output/tokenizer.json") == [text]


def test_corpus_with_nested_fields_and_a_damaged_first_record_stops_the_command(tmp_path, json_lines_path):
    (tmp_path / "a.jsonl").write_text("{\n" + '{"meta": {"id": 1}, "text": "a"}\n')
    with pytest.raises(DataError, match="line 1"):
        prepare_shards([tmp_path], tmp_path / "output")


@pytest.mark.parametrize(
    "content",
    [
        '{"code": "E1", "content": "a"}',
        '[{"code": "E1", "content": "a"}]',
        '[\n {\n  // Comment\n  "text": "a"\n }\n]',
        '[{"text": "a",}]',
        '{"features": [\n{"properties": {"code": "a"}}\n]}',
    ],
)
def test_json_fixture_with_a_text_field_is_skipped(tmp_path, json_lines_path, content):
    (tmp_path / "fixture.json").write_text(content)
    assert len(prepare_shards([tmp_path], tmp_path / "output").skipped_file_errors) == 1


@pytest.mark.parametrize("text", ["\0" + "a" * 200, "a" * 200 + "\0", ("a" * 99 + "\0") * 3], ids=len)
def test_long_record_with_a_special_token_is_skipped_whole(tmp_path, monkeypatch, text):
    monkeypatch.setattr(documents, "MAX_CHUNK_LENGTH", 100)
    (path := tmp_path / "input.jsonl").write_bytes(json.dumps({"text": text}).encode() + b"\n" + JSON_LINES)
    tokens, summary = prepare_tokens(path, tmp_path / "output")
    assert (tokens, summary.document_count, len(summary.skipped_record_errors)) == (BYTE_TOKENS, len(DOCUMENTS), 1)


def test_parquet_reader_holds_few_long_rows_at_once(tmp_path):
    pyarrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    row_length, path = 100_000, tmp_path / "input.parquet"
    parquet.write_table(pyarrow.table({"text": [str(index) * row_length for index in range(10)] * 4}), path)
    tracemalloc.start()
    try:
        assert sum(1 for _ in documents.read_documents(path, None)) == 40
        assert tracemalloc.get_traced_memory()[1] < 8 * row_length
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("document_count", [1, 400])
def test_tokenizer_calls_are_bounded_for_text_with_several_tokens_per_character(tmp_path, monkeypatch, document_count):
    texts = [f"{index}" + "\u4e2d\u6587" * (400_000 // document_count) for index in range(document_count)]
    (tmp_path / "input.jsonl").write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    token_counts = []

    class CountingTokenizer(prepare.ByteTokenizer):
        def encode_texts(self, texts, is_continuation):
            encodings = super().encode_texts(texts, is_continuation)
            token_counts.append(sum(map(len, encodings)))
            return encodings

        def decode_tokens(self, tokens, is_continuation):
            token_counts.append(len(tokens))
            return super().decode_tokens(tokens, is_continuation)

    monkeypatch.setattr(prepare, "ByteTokenizer", CountingTokenizer)
    tokens, summary = prepare_tokens(tmp_path / "input.jsonl", tmp_path / "output")
    assert (bytes(tokens), summary.altered_document_count) == ("".join(text + "\0" for text in texts).encode(), 0)
    assert max(token_counts) <= 2**19


@pytest.mark.parametrize(
    ("content", "is_refused"),
    [('{"body": "text"}\n' * 9, True), (json.dumps([{"body": "text"}] * 9), True), ('{"lock": [{}, {}]}', False)],
)
def test_json_records_without_a_text_field_stop_it_if_they_are_most_of_the_input(tmp_path, content, is_refused):
    (tmp_path / "README.md").write_text("text")
    (tmp_path / "train.json").write_text(content)
    with pytest.raises(DataError, match=r"train\.json") if is_refused else contextlib.nullcontext():
        assert len(prepare_shards([tmp_path], tmp_path / "output").skipped_file_errors) == 1


def test_long_malformed_first_record_stops_it(tmp_path):
    (tmp_path / "large.txt").write_text("text " * 2**20)
    (tmp_path / "input.jsonl").write_bytes(b'{"text": "' + b"a" * 2**21 + b"\n" + JSON_LINES)
    with pytest.raises(DataError, match=r"input\.jsonl, line 1"):
        prepare_shards([tmp_path], tmp_path / "output")


@pytest.mark.parametrize(("word", "word_count"), [("ab", 200_000), ("\u4e2d" * 40_000, 1)], ids=["words", "one_word"])
def test_long_document_is_intact_with_a_tokenizer_that_removes_whitespace(tmp_path, word, word_count):
    metaspace = {"type": "Metaspace", "replacement": "\u2581", "prepend_scheme": "always"}
    document = {
        "model": {"type": "BPE", "vocab": {"</s>": 0, "\u2581": 1, "a": 2, "b": 3, "\u4e2d": 4}, "merges": []},
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": [{"type": "WhitespaceSplit"}, metaspace]},
        "decoder": metaspace,
    }
    write_tokenizer(tmp_path, document, {"</s>": 0})
    (tmp_path / "input.txt").write_text(" ".join([word] * word_count), encoding="utf-8")
    _, summary = prepare_tokens(tmp_path / "input.txt", tmp_path / "output", tokenizer=tmp_path)
    assert (summary.altered_document_count, summary.token_count) == (0, (len(word) + 1) * word_count + 1)


@pytest.mark.parametrize("record_bytes", [2**21, 2**22 + 1], ids=["above_read_length", "above_max_record_length"])
@pytest.mark.parametrize("later_lines", [b'{"body": "text"}\n', JSON_LINES], ids=["without_text", "with_text"])
def test_json_corpus_with_a_long_first_record_is_not_skipped(tmp_path, monkeypatch, record_bytes, later_lines):
    monkeypatch.setattr(documents, "MAX_RECORD_LENGTH", 2**22)
    (tmp_path / "other.txt").write_text("text " * (2**20 if later_lines == JSON_LINES else 1))
    (tmp_path / "train.json").write_bytes(b'{"body": "%b"}\n' % (b"a" * record_bytes) + later_lines)
    with pytest.raises(DataError, match=r"train\.json, line 1"):
        prepare_shards([tmp_path], tmp_path / "output")


@pytest.mark.parametrize("indent", [None, 1])
def test_long_single_json_object_is_skipped(tmp_path, json_lines_path, indent):
    (tmp_path / "package-lock.json").write_text(json.dumps({"lock": [{"a": "b" * 999}] * 3000}, indent=indent) + "\n")
    assert len(prepare_shards([tmp_path], tmp_path / "output").skipped_file_errors) == 1


@pytest.mark.parametrize(("last_file_bytes", "is_held_out"), [(49, True), (50, False)])
def test_command_names_the_files_that_are_held_out_entirely(tmp_path, capsys, last_file_bytes, is_held_out):
    (tmp_path / "a.txt").write_text("a" * (998 - last_file_bytes))
    (tmp_path / "b.txt").write_text("b" * last_file_bytes)  # The hash of its name sorts it last.
    assert main(["data", "prepare", str(tmp_path), "--output-directory", str(tmp_path / "output")]) == 0
    files = f", including all of {tmp_path / 'b.txt'}" * is_held_out
    assert re.search(f"Held out +50 tokens{re.escape(files)}\n", capsys.readouterr().out)
