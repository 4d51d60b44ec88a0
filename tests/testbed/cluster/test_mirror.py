import urllib3

from loom_mesh.testbed.cluster.mirror import start_mirror


def test_mirror_serves_ranges_except_during_an_outage(tmp_path):
    (tmp_path / "shards").mkdir()
    (tmp_path / "shards" / "first.bin").write_bytes(b"0123456789")
    url = start_mirror(str(tmp_path), iter([False, True]).__next__)
    with urllib3.PoolManager(retries=False, headers={"Range": "bytes=2-4"}) as pool:
        served, refused = (pool.request("GET", f"{url}/shards/first.bin") for _ in range(2))
    assert (served.data, served.headers["Content-Range"], refused.status) == (b"234", "bytes 2-4/10", 503)
