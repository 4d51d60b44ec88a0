"""`python -m loom_mesh` is the `loom` command."""

import sys

from loom_mesh.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
