# Known issue, rank 3: A Kotlin handler's outcome becomes `unknown` if its result has a lone surrogate.
# Needs 4 cores for 60 s.
"""A Kotlin handler's `FAILED` becomes `unknown`, and stays charged, if its result ends inside a surrogate pair.

It needs HOMESTATE_FFI_LIBRARY (libhomestate_ffi.so), HOMESTATE_SOURCE (its checkout), and on PATH uniffi-bindgen,
kotlinc and java.
"""

import os
import platform
import subprocess
from pathlib import Path

from common import IS_CONTROL, Cluster, check_equal, run_script

JNA_JAR = "/usr/share/java/jna.jar"
PROGRAM = r"""
import homestate.*

fun main(arguments: Array<String>) {
    val device = Device(arguments[0])
    val message = "Sold out \uD83D\uDE1E".take(arguments[1].toInt())
    device.setEffectHandler(object : EffectHandler {
        override fun runEffect(effect: Effect) = EffectResult(Outcome.FAILED, resultJson = "\"$message\"")
    })
    device.submitAction(Action("ticket", "buy", spend = Spend("weekly", 900UL), executor = Executor.DEVICE))
    device.shutDown()
}
"""


def run_scenario(root):
    library, options = Path(os.environ["HOMESTATE_FFI_LIBRARY"]), {"check": True, "capture_output": True}
    command = ["uniffi-bindgen", "generate", "--no-format", "--library", library, "--language", "kotlin"]
    subprocess.run([*command, "--out-dir", root / "kotlin"], cwd=os.environ["HOMESTATE_SOURCE"], **options)
    (root / "kotlin" / "Main.kt").write_text(PROGRAM)
    command = ["kotlinc", "-nowarn", "-classpath", JNA_JAR, "-include-runtime", "-d", root / "main.jar"]
    subprocess.run([*command, root / "kotlin"], **options)
    cluster = Cluster(root, node_count=1)
    laptop = cluster.join_device(cluster.create_household(), "laptop")
    laptop.set_budget("weekly", 1000)
    command = [
        "java",
        f"-Djna.library.path={library.parent}",
        f"-Djna.boot.library.path=/usr/lib/{platform.machine()}-linux-gnu/jni",
        *["-classpath", f"{root}/main.jar:{JNA_JAR}", "MainKt", laptop.directory, "11" if IS_CONTROL else "10"],
    ]
    subprocess.run(command, env=laptop.env, timeout=60, **options)
    laptop.run("sync")
    result = [laptop.run("action", "status", "ticket")["outcome"], laptop.run("budget", "show", "weekly")["spent"]]
    check_equal(result, ["failed", 0], "outcome and spent")


run_script(run_scenario)
