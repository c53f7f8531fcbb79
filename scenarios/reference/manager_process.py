"""The process of one host's manager or adversary, which a fault can restart."""

import os
import shutil
import subprocess
from pathlib import Path


class ManagerProcess:
    """Starts `command` in the parent of `host_directory`, and appends to manager.log there."""

    def __init__(self, command: list[str], host_directory: Path, java_options: str) -> None:
        self.command = command
        self.host_directory = host_directory
        self.java_options = java_options
        self.is_attacking = False
        self.process = self.start_process()

    def start_process(self) -> subprocess.Popen[bytes]:
        with (self.host_directory.parent / "manager.log").open("a") as log:
            return subprocess.Popen(
                self.command,
                bufsize=0,
                cwd=self.host_directory.parent,
                env=os.environ | {"CORDON_JAVA_OPTIONS": self.java_options},
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
            )

    def get_process_id(self) -> int:
        return self.process.pid

    def send_signal(self, signal_number: int) -> None:
        self.process.send_signal(signal_number)

    def start_attack(self, unix_seconds: float) -> None:
        """Colluders take their common start time from the coalition file's modification time."""
        os.utime(self.host_directory.parent / "coalition.list", (unix_seconds, unix_seconds))
        self.is_attacking = True
        self.resume_attack()

    def resume_attack(self) -> None:
        if self.is_attacking and self.process.stdin and self.process.poll() is None:
            self.process.stdin.write(b"\n")

    def restart_process(self, disk: str) -> None:
        """An empty disk keeps the keys, and lacks the initial state files too."""
        self.close()
        if disk == "empty":
            shutil.rmtree(self.host_directory / "data")
            (self.host_directory / "initial-state").unlink(missing_ok=True)
        self.process = self.start_process()
        self.resume_attack()

    def close(self) -> None:
        with self.process:
            self.process.kill()
