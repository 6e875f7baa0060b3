"""The shell drops a misspelled -D job option without a message. --control passes the statement with -c."""

from client_support import Shell, run_check, start_cluster

OPTION_ARGUMENTS = ("-D", "batch.task.timeot=1 h")


def check_unknown_option_is_reported(is_control):
    with start_cluster() as cluster:
        if is_control:
            output = cluster.run_command("sql", *OPTION_ARGUMENTS, "-c", "SELECT 1").stderr
        else:
            with Shell(cluster, *OPTION_ARGUMENTS) as shell:
                output = " ".join(shell.run_statement("SELECT 1;"))
        return "batch.task.timeot" in output, "a message that names batch.task.timeot", output[:200]


run_check(check_unknown_option_is_reported)
