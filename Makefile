PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin

PYTEST := OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses auto --dist worksteal

.PHONY: demo lint test test-fast test-extras

demo: $(VENV)/.runtime-installed
	$(BIN)/loom demo

lint: $(VENV)/.test-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

test: lint
	$(PYTEST)

test-fast: lint
	$(PYTEST) -m 'not slow'

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; (3, 11) <= sys.version_info < (3, 14) or sys.exit("Python 3.11 to 3.13 is required, found " + sys.version.split()[0] + "; select one with make PYTHON=python3.11")'
	$(PYTHON) -m venv $(VENV)

# Compiling every module of the dependencies takes longer than the rest of the installation.
$(VENV)/.runtime-installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --no-compile --editable .
	@touch $@

$(VENV)/.test-installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --no-compile --editable '.[dev,data,reference,tensorboard]'
	@touch $@ $(VENV)/.runtime-installed

# The test environment resolves other releases than a user's installation does, so each extra is also tested alone.
EXTRAS ?= data cuda
TESTS_data := tests/learning/data/test_prepare.py
TESTS_cuda := tests/exact/test_cuda_backend.py
IMPORTS_data := pyarrow, tokenizers
IMPORTS_cuda := torch, triton

test-extras: $(EXTRAS:%=test-extra-%)

test-extra-%:
	directory=$$(mktemp -d) && trap 'rm -rf "$$directory"' EXIT && \
	$(PYTHON) -m venv "$$directory" && \
	"$$directory/bin/pip" install --quiet --no-compile '.[$*]' pytest && \
	"$$directory/bin/python" -c 'import $(IMPORTS_$*)' && \
	"$$directory/bin/pytest" --quiet --confcutdir $(dir $(TESTS_$*)) $(TESTS_$*)
