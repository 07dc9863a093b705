"""Holds an earlier release's store against what that release said of it, which is `cluster.said`."""


def standings(rows):
    """What a night's report says that no release may change."""
    return sorted([row[key] for key in ("job", "user", "file", "variant", "outcome", "expected", "standing")]
                  for row in rows)


def assert_store_is_whole(cluster, index, fabric, added):
    """`added` is what a finished job has gained since."""
    for old in cluster.said["jobs"]:
        path = f"/jobs/{old['job']}"
        assert cluster.call(index, path + "/variant") == cluster.said["variants"][old["job"]], path
        if old["state"] == "finished":
            assert cluster.call(index, path) == {"searched_by": [], **old, **added}, path
    for job, trace in cluster.said["traces"].items():
        assert cluster.exchange(index, f"/api/v1/jobs/{job}/trace")[1].decode() == trace, job
        page = cluster.exchange(index, f"/api/v1/jobs/{job}/trace.html")[1].decode()
        assert f"found on version {fabric} of the fabric" in page, job
    for user, status in ("ada", 200), ("bob", 401):
        assert cluster.api(index, "/api/v1/jobs", token=cluster.said["tokens"][user])[0] == status, user
