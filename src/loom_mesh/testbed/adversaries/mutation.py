"""Mutates messages for fuzzing. Most mutations keep the structure, so they pass the decoder and reach a handler."""

import random

import msgspec

from loom_mesh.network.messages import Message

BYTE_MUTATION_PROBABILITY = 0.1
TYPE_MUTATION_PROBABILITY = 0.05
BOUNDARY_INTEGERS = (-1, 0, 1, 2, 3, 127, 2**16, 2**31 - 1, 2**63 - 1)


def _mutate_bytes(data: bytes, generator: random.Random) -> bytes:
    index = generator.randrange(len(data) + 1)
    replaced = data[:index] + generator.randbytes(1) + data[index + 1 :]
    return generator.choice([b"", data[:index], data + b"\0", data + b"\1", b"\xff" * len(data), replaced, replaced])


def _mutate_value(value: object, generator: random.Random) -> object:
    if generator.random() >= TYPE_MUTATION_PROBABILITY:
        match value:
            case bool():
                return not value
            case int():
                return generator.choice([value % 2**62 + generator.randint(-3, 3), generator.choice(BOUNDARY_INTEGERS)])
            case bytes():
                return _mutate_bytes(value, generator)
            case list() if value:
                index = generator.randrange(len(value))
                copy_count = generator.choices((0, 1, 2), weights=(1, 20, 1))[0]
                return [*value[:index], *[_mutate_value(value[index], generator)] * copy_count, *value[index + 1 :]]
    return generator.choice([None, 0, float("nan"), "", "\0", b"", [], {}])


def mutate_message(message: Message, generator: random.Random) -> bytes:
    payload = msgspec.msgpack.encode(message)
    if generator.random() < BYTE_MUTATION_PROBABILITY:
        return _mutate_bytes(payload, generator)
    return msgspec.msgpack.encode(_mutate_value(msgspec.msgpack.decode(payload), generator))
