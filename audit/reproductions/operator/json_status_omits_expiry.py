# test: pass
"""`cluster status` warns of a certificate that expires within 30 days, also with `--json`.

The certificate is valid for 3 days, or for 300 in the control.
"""

from support import IS_CONTROL, Cluster, run_reproduction


def run_scenario():
    cluster = Cluster(node_count=1)
    day_count = 300 if IS_CONTROL else 3
    assert (
        cluster.run_command("cluster", "certificates", "renew", cluster.directory, "--days", day_count).returncode == 0
    )
    cluster.stop_nodes()
    cluster.start_nodes()
    has_text_warning = "expires" in cluster.run_command("cluster", "status").stdout
    warnings = cluster.get_status()["warnings"]
    return has_text_warning == bool(warnings) == (day_count < 30), f"{has_text_warning=}, {warnings=}"


run_reproduction(run_scenario)
