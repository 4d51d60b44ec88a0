import csv
import io

from loom_mesh.cli.files import write_json
from loom_mesh.cli.main import main


def test_credits_include_those_of_a_migration_before_the_first_block(create_stored_chain, tmp_path, capsys):
    chain, paths = create_stored_chain(), [tmp_path / f"member{index}.json" for index in range(4)]
    for _ in range(2):  # Both groups merge without their commitments, so only the migration can credit these tasks.
        chain.append_epoch(contributors=[(1,), (0,)])
    for path, member in zip(paths, chain.genesis.members, strict=True):
        write_json(path, member)

    def read_credits(*options):
        capsys.readouterr()
        assert main(["credits", str(chain.directory.path), *options]) == 0
        return [int(row["credit"]) for row in csv.DictReader(io.StringIO(capsys.readouterr().out))]

    assert main(["migrate", str(chain.directory.path), "--device", "numpy", "--members", *map(str, paths)]) == 0
    assert read_credits() == [2] * 4
    assert read_credits("--last-epoch", "2") == [0] * 4
