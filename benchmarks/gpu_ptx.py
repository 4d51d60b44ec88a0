"""An emulator of the PTX instructions that Triton emits for the kernels on sm_80 to sm_89 and sm_120.

The threads of a block run in lockstep, so it cannot find races. It raises on misaligned and out-of-bounds accesses.
"""

import itertools
import operator
import re

import numpy as np

TYPES = {f"{kind}{8 * size}": np.dtype(f"{code}{size}") for kind, code in ("bu", "uu", "si") for size in (1, 2, 4, 8)}
TYPES |= {"f32": np.dtype("f4"), "pred": np.dtype(bool)}
OPERATIONS = {
    **{name: getattr(operator, name) for name in ("add", "sub", "mul", "neg", "abs")},
    **{name: getattr(np, f"bitwise_{name}") for name in ("and", "or", "xor", "not")},
    "min": lambda *values: np.fmin.reduce(values),
    "max": lambda *values: np.fmax.reduce(values),
    "sqrt": np.sqrt,
    "mov": np.copy,
    "mad": lambda left, right, addend: left * right + addend,
    # One factor is a power of two in all kernels, so rounding to float64 first cannot change the result.
    "fma": lambda left, right, addend: (left.astype("f8") * right + addend).astype("f4"),
    "div": lambda left, right: (left / right).astype(left.dtype),
    "rem": np.fmod,
}
UNINITIALIZED_BITS = 0x7FC5A5A57FC5A5A5  # A NaN and an invalid address.
WARP_SIZE = 32


def parse_program(source):
    """Return the instructions as (predicate, opcode fields, operands), and the instruction index of each label."""
    instructions, labels = [], {}
    source = re.sub(r"//.*|^\s*\..*", "", source[source.index("\n{") + 2 : source.index("\n}\n")], flags=re.MULTILINE)
    for label, predicate, opcode, text in re.findall(r"(\$\w+):|(?:@(!?%\w+)\s+)?([a-z][\w.:]*)([^;]*);", source):
        if label:
            labels[label] = len(instructions)
        else:
            operands = [re.findall(r"[^\s,{}\[\]+]+", item) for item in re.findall(r"\{.*?\}|\[.*?\]|[^\s,]+", text)]
            instructions.append((predicate, opcode.split("."), operands))
    return instructions, labels


def run_program(program, grid, thread_count, shared_bytes, parameters, allocations):
    """`allocations` maps the start address of each global buffer to its bytes."""
    for block_index in itertools.product(*map(range, grid)):
        constants = {"global_smem": 0, "%tid.x": np.arange(thread_count)}
        for axis, index, count in zip("xyz", block_index, grid, strict=True):
            constants |= {f"%ctaid.{axis}": index, f"%nctaid.{axis}": count}
        memory = {"global": allocations, "shared": {0: np.full(shared_bytes, 0xFF, np.uint8)}}
        with np.errstate(all="ignore"):
            ThreadBlock(thread_count, constants, parameters, memory).run_instructions(*program)


class ThreadBlock:
    """A register is a uint64 array with one element per thread."""

    def __init__(self, thread_count, constants, parameters, memory):
        self.thread_count, self.parameters, self.memory = thread_count, parameters, memory
        self.registers = {name: np.full(thread_count, value, np.uint64) for name, value in constants.items()}
        self.mask = self.all_threads = np.ones(thread_count, bool)

    def run_instructions(self, instructions, labels):
        index = 0
        while index < len(instructions):
            predicate, fields, operands = instructions[index]
            index += 1
            self.mask = self.all_threads
            if predicate:
                self.mask = self.read_operand(predicate.lstrip("!"), "pred") != predicate.startswith("!")
            if not self.mask.any() or fields[0] == "bar":
                continue
            if fields[0] in ("bra", "ret"):
                if not self.mask.all():
                    raise NotImplementedError(f"the threads diverge at instruction {index}")
                index = labels[operands[0][0]] if operands else len(instructions)
            else:
                getattr(self, f"execute_{fields[0]}", self.execute_arithmetic)(fields, *operands)

    def read_operand(self, name, type_name):
        if name not in self.registers:
            value = UNINITIALIZED_BITS if name[0] in "%_" else int(re.sub("^0f", "0x", name).rstrip("U"), 0)
            self.registers[name] = np.full(self.thread_count, value % 2**64, np.uint64)
        dtype = TYPES[type_name]
        return self.registers[name].astype(bool if type_name == "pred" else f"u{dtype.itemsize}").view(dtype)

    def read_vector(self, names, type_name):
        return np.stack([self.read_operand(name, type_name) for name in names], 1)

    def write_vector(self, names, values):
        values = (values.view("u4") if values.dtype == "f4" else values).astype(np.uint64)
        for name, column in zip(names, values.reshape(self.thread_count, -1).T, strict=True):
            is_full = self.mask is self.all_threads
            self.registers[name] = column if is_full else np.where(self.mask, column, self.read_operand(name, "b64"))

    def locate_bytes(self, fields, address, size, mask):
        """Return a buffer and the indices [thread in `mask`, byte] into it."""
        space = "global" if "global" in fields else "shared"
        addresses = sum(self.read_operand(name, "s64" if space == "global" else "s32") for name in address)[mask]
        for start, buffer in self.memory[space].items():
            if ((addresses >= start) & (addresses + size <= start + len(buffer)) & (addresses % size == 0)).all():
                return buffer, (addresses - start)[:, None] + np.arange(size)
        raise IndexError(f"misaligned or out-of-bounds access of {size=} to {space} {addresses=}")

    def execute_arithmetic(self, fields, target, *sources):
        if {"approx", "ftz", "full", "sat", "rz", "rm", "rp"} & set(fields):
            raise NotImplementedError(f"unsupported instruction {fields=}")
        if fields[-1] == "f32x2":
            pairs = (self.read_vector(source, "b64").view("f4") for source in sources)
            self.write_vector(target, OPERATIONS[fields[0]](*pairs).view("u8"))
            return
        values = [self.read_vector(source, fields[-1]) for source in sources]
        if "hi" in fields:
            high_bits = values[0].astype(object) * values[1].astype(object) >> 8 * values[0].itemsize
            values[:2] = high_bits.astype(values[0].dtype), 1
        elif "wide" in fields:
            values = [value.astype("i8") for value in values[:2]] + [
                self.read_vector(item, "s64") for item in sources[2:]
            ]
        elif fields[0] == "mov" and len(target) != len(sources[0]):
            bits = int(fields[-1][1:])
            values = [
                self.read_vector(sources[0], f"b{bits // len(sources[0])}").view(TYPES[f"b{bits // len(target)}"])
            ]
        self.write_vector(target, OPERATIONS[fields[0]](*values))

    def execute_shl(self, fields, target, source, count):
        values, shift = self.read_vector(source, fields[-1]), np.left_shift if fields[0] == "shl" else np.right_shift
        self.write_vector(target, shift(values, self.read_vector(count, "u32").clip(0, 64).astype(values.dtype)))

    execute_shr = execute_shl

    def execute_cvt(self, fields, target, source):
        self.write_vector(target, self.read_vector(source, fields[-1]).astype(TYPES[fields[-2]]))

    def execute_setp(self, fields, target, *sources):
        self.write_vector(
            target, getattr(operator, fields[1])(*(self.read_vector(item, fields[2]) for item in sources))
        )

    def execute_selp(self, fields, target, first, second, condition):
        choices = (self.read_vector(item, fields[-1]) for item in (first, second))
        self.write_vector(target, np.where(self.read_vector(condition, "pred"), *choices))

    def execute_bfe(self, fields, target, source, start, length):
        spare_bits = int(fields[-1][1:]) - int(length[0])
        self.write_vector(target, self.read_vector(source, fields[-1]) << (spare_bits - int(start[0])) >> spare_bits)

    def execute_prmt(self, fields, target, first, second, selector):
        nibbles = self.read_vector(selector, "b32") >> np.arange(0, 16, 4)
        values = np.take_along_axis(self.read_vector(first + second, "b32").view("i1"), nibbles & 7, 1)
        self.write_vector(target, np.where(nibbles & 8, values >> 7, values).view("u4"))

    def execute_shfl(self, fields, target, source, lane, *_):
        threads, lanes = np.arange(self.thread_count), self.read_operand(lane[0], "s32") % WARP_SIZE
        partners = {"bfly": threads ^ lanes, "idx": threads - threads % WARP_SIZE + lanes}[fields[2]]
        self.write_vector(target, self.read_vector(source, "b32")[partners])

    def execute_redux(self, fields, target, source, member_mask):
        function, identity = {"add": (np.add, 0), "max": (np.maximum, -(2**31))}[fields[2]]
        is_member = self.read_vector(member_mask, "u32") >> np.arange(WARP_SIZE) & 1
        values = self.read_vector(source, "s32").reshape(-1, WARP_SIZE).repeat(WARP_SIZE, 0)
        self.write_vector(target, function.reduce(np.where(is_member, values, identity), 1))

    def execute_ld(self, fields, target, address):
        values = np.zeros((self.thread_count, len(target)), TYPES[fields[-1]])
        if "param" in fields:
            values = self.read_operand(str(self.parameters[int(address[0].rpartition("_")[2])]), fields[-1])
        else:
            buffer, indices = self.locate_bytes(fields, address, values[0].nbytes, self.mask)
            values[self.mask] = buffer[indices].view(values.dtype)
        self.write_vector(target, values)

    def execute_st(self, fields, address, source):
        values = self.read_vector(source, fields[-1]).view("u1")
        buffer, indices = self.locate_bytes(fields, address, values.shape[1], self.mask)
        buffer[indices] = values[self.mask]

    def execute_cp(self, fields, *operands):
        if "global" in fields:  # The other forms wait for copies, which are immediate here.
            target, source, (size,), *source_size = operands
            values = np.zeros((self.thread_count, int(size, 0)), np.uint8)
            mask = self.mask & (self.read_operand(source_size[0][0] if source_size else size, "u32") > 0)
            values[mask] = operator.getitem(*self.locate_bytes(["global"], source, values.shape[1], mask))
            operator.setitem(*self.locate_bytes(["shared"], target, values.shape[1], self.mask), values[self.mask])

    def execute_atom(self, fields, target, address, source):
        values = self.read_operand(source[0], fields[-1])[self.mask]
        buffer, indices = self.locate_bytes(fields, address, values.itemsize, self.mask)
        function = {"add": np.add, "max": np.maximum}[fields[-2]]
        function.at(buffer.view(values.dtype), indices[:, 0] // values.itemsize, values)

    def locate_matrices(self, fields, address, count):
        """Each of the first `8 * count` lanes of a warp addresses one row of an 8 x 8 matrix of 16-bit elements."""
        buffer, indices = self.locate_bytes(fields, address, 16, np.arange(self.thread_count) % WARP_SIZE < 8 * count)
        indices = indices.reshape(-1, count, 8, 8, 2)
        indices = indices.swapaxes(2, 3) if "trans" in fields else indices
        return buffer, indices.reshape(-1, count, WARP_SIZE, 4).swapaxes(1, 2).reshape(self.thread_count, -1)

    def execute_ldmatrix(self, fields, target, address):
        buffer, indices = self.locate_matrices(fields, address, len(target))
        self.write_vector(target, buffer[indices].view("u4"))

    def execute_stmatrix(self, fields, address, source):
        buffer, indices = self.locate_matrices(fields, address, len(source))
        buffer[indices] = self.read_vector(source, "b32").view("u1")

    def execute_mma(self, fields, target, left, right, addend):
        if "m16n8k32" not in fields or fields[-3:-1] != ["s8", "s8"]:
            raise NotImplementedError(f"unsupported instruction {fields=}")
        # Axes: warp, row or column in its half, lane in its group of 4, half of the depth, half of the rows, byte.
        rows = self.read_vector(left, "b32").view("i1").reshape(-1, 8, 4, 2, 2, 4).transpose(0, 4, 1, 2, 3, 5)
        columns = self.read_vector(right, "b32").view("i1").reshape(-1, 8, 32)
        product = rows.reshape(-1, 16, 32).astype("f4") @ columns.mT.astype("f4")
        product = product.astype("i4").reshape(-1, 2, WARP_SIZE, 2).swapaxes(1, 2).reshape(-1, 4)
        self.write_vector(target, product + self.read_vector(addend, "s32"))
