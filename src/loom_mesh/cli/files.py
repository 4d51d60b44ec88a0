"""Reads users' TOML and JSON files into typed structures. Errors name the file, the field and its value."""

import difflib
import json
import re
import reprlib
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import msgspec.inspect

from loom_mesh.filesystem.directories import create_directory
from loom_mesh.storage.files import write_atomic_file

Value = TypeVar("Value")


def parse_toml(path: Path) -> dict[str, Any]:
    return _parse_file(path, tomllib.loads, "TOML")


def read_json(path: Path, value_type: type[Value]) -> Value:
    document = _parse_file(path, json.loads, "JSON")
    _check_file_kind(document, value_type, path)
    _check_version(document, value_type, path)
    return convert_document(document, value_type, path)


def write_json(path: Path, value: object, *, is_exclusive: bool = False) -> None:
    create_directory(path.parent)
    try:
        write_atomic_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", is_exclusive=is_exclusive)
    except OSError as error:  # It names the temporary file, or none if the disk is full.
        raise OSError(error.errno, error.strerror, str(path)) from None


def _parse_file(path: Path, parse_text: Callable[[str], Value], format_name: str) -> Value:
    try:
        return parse_text(path.read_text(encoding="utf-8-sig"))
    except UnicodeDecodeError as error:
        raise ValueError(f"{path} is not UTF-8 text (invalid byte at offset {error.start}); save it as UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise ValueError(f"{path} is not valid {format_name}: {error}") from None


def convert_document(document: object, value_type: type[Value], path: Path) -> Value:
    try:
        return msgspec.convert(document, value_type, str_keys=True)
    except msgspec.ValidationError as error:
        raise ValueError(f"{path}: {_describe_error(error, document, value_type)}") from None


def _check_file_kind(document: object, value_type: type, path: Path) -> None:
    """Each kind of file has its own version, so a ticket given as a genesis must not count as another release."""
    expected = {*_list_field_names(value_type, "")} - {"version"}
    if isinstance(document, dict) and (names := document.keys() - {"version"}) and names.isdisjoint(expected):
        kind = value_type.__name__.removesuffix("File").lower()
        raise ValueError(f"{path} is not a {kind} file: it has fields {sorted(names)}, expected {sorted(expected)}")


def _check_version(document: object, value_type: type, path: Path) -> None:
    """Report another format version as such, before any of its unknown fields."""
    if isinstance(document, dict) and isinstance(version := document.get("version"), int):
        for schema in _find_field_types(value_type, "version"):
            if isinstance(schema, msgspec.inspect.LiteralType) and version not in schema.values:
                raise ValueError(
                    f"{path}: {version=} is invalid: expected {schema.values[-1]}; "
                    "install the release of loom-mesh that wrote this file"
                )


def _describe_error(error: msgspec.ValidationError, document: Any, value_type: type) -> str:
    reason, _, location = str(error).partition(" - at `$")
    field_path = location.strip(".`")
    if unknown := re.fullmatch("Object contains unknown field `(.*)`", reason):
        names = _list_field_names(value_type, field_path)
        matches = difflib.get_close_matches(unknown[1], names, n=1)
        advice = f"did you mean {matches[0]!r}?" if matches else f"expected one of {', '.join(names)}"
        return f"unknown field {f'{field_path}.{unknown[1]}'.lstrip('.')!r}; {advice}"
    if not field_path:
        return reason
    if error.__cause__ or "[...]" in field_path or reason.startswith("Object missing"):
        return f"{field_path}: {reason}"
    for name, index in re.findall(r"(\w+)|\[(\d+)\]", field_path):
        document = document[name or int(index)]
    for field_type in _find_field_types(value_type, field_path):
        if isinstance(field_type, msgspec.inspect.LiteralType):
            reason = "expected " + " or ".join(map(repr, field_type.values))
    return f"{field_path}={reprlib.repr(document)} is invalid: {reason[0].lower()}{reason[1:]}"


def _expand_type(schema: msgspec.inspect.Type) -> list[msgspec.inspect.Type]:
    """Replace unions by their members and containers by their elements."""
    match schema:
        case msgspec.inspect.UnionType():
            return [expanded for member in schema.types for expanded in _expand_type(member)]
        case msgspec.inspect.CollectionType():
            return _expand_type(schema.item_type)
        case msgspec.inspect.DictType():
            return _expand_type(schema.value_type)
    return [schema]


def _list_fields(schemas: list[msgspec.inspect.Type]) -> list[msgspec.inspect.Field]:
    return [field for schema in schemas if isinstance(schema, msgspec.inspect.StructType) for field in schema.fields]


def _find_field_types(value_type: type, field_path: str) -> list[msgspec.inspect.Type]:
    schemas = _expand_type(msgspec.inspect.type_info(value_type))
    for name in re.findall(r"[a-zA-Z_]\w*", field_path):
        fields = [field for field in _list_fields(schemas) if field.encode_name == name]
        schemas = [expanded for field in fields for expanded in _expand_type(field.type)]
    return schemas


def _list_field_names(value_type: type, field_path: str) -> list[str]:
    return sorted({field.encode_name for field in _list_fields(_find_field_types(value_type, field_path))})
