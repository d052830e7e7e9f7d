"""The password and the file of authorities, as people save them. No message quotes a secret."""

import os
import re
import ssl
import tempfile

EDGES = re.compile(r"\A[\s\ufeff]+|[\s\ufeff]+\Z")

Edition = tuple[int, int, int] | None


def clean_password(password: str | bytes) -> str:
    """Leaves out any line ending, byte order mark or space around the password, as a node does."""
    text = EDGES.sub("", password.decode(errors="replace") if isinstance(password, bytes) else password)
    if "\0" in text or "\ufffd" in text or text.startswith("\xef\xbb\xbf"):
        raise ValueError("the password was decoded wrongly: save its file as UTF-8, and read it as UTF-8")
    if "\n" in text or "\r" in text:
        raise ValueError("the password has several lines: give one password, with no comment, and join a wrapped one")
    return text


def edition_of(tls_ca: str | None) -> Edition:
    """Changes whenever the file does. `None` if there is no such file."""
    try:
        found = os.stat(tls_ca) if tls_ca else None
    except OSError as error:
        _pass_on_time_limit(error)
        return None
    return (found.st_ino, found.st_size, found.st_mtime_ns) if found else None


def trusting_only(tls_ca: str) -> ssl.SSLContext:
    """redis-py would trust the system's authorities too. Raises `OSError` if the file cannot be used."""
    if "-----BEGIN" in os.fspath(tls_ca):
        raise OSError("tls_ca must name a file, and not hold the file's contents")
    try:
        # Only comments and byte order marks are beyond ASCII, and OpenSSL would take neither from a string.
        with open(tls_ca, encoding="ascii", errors="ignore") as file:
            text = file.read()
        text = _certificates(text)
        return _heeding_lists(text) if "-BEGIN X509 CRL-" in text else ssl.create_default_context(cadata=text)
    except (OSError, ValueError) as error:
        _pass_on_time_limit(error)
        raise OSError(f"cannot use tls_ca={os.fspath(tls_ca)!r}: {error}") from None


def _pass_on_time_limit(error: Exception) -> None:
    """A `TimeoutError` with no number comes from a signal's handler, and not from the file."""
    if isinstance(error, TimeoutError) and error.errno is None:
        raise error


def _heeding_lists(text: str) -> ssl.SSLContext:
    """`ssl` takes lists of revoked certificates only from a file."""
    with tempfile.TemporaryDirectory() as directory:
        path = os.path.join(directory, "ca.pem")
        with open(path, "w", encoding="ascii") as file:
            file.write(text)
        context = ssl.create_default_context(cafile=path)
    context.verify_flags |= ssl.VERIFY_CRL_CHECK_CHAIN
    return context


def _certificates(text: str) -> str:
    """OpenSSL would skip a block that is indented, joined to the last, or without its first line."""
    if "\0" in text:
        raise ValueError("it has a zero byte: save it as PEM text in UTF-8, and not as UTF-16 or DER")
    text = "\n".join(line for line in map(str.strip, text.splitlines()) if line and not line.startswith("#"))
    blocks = re.findall(r"-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END \1-----", text, re.DOTALL)
    if not len(blocks) == text.count("-BEGIN ") == text.count("-END "):
        raise ValueError("a PEM block in it is cut short or damaged")
    blocks = [(tag, body) for tag, body in blocks if not tag.endswith((" KEY", " PARAMETERS"))]
    if all(tag == "X509 CRL" for tag, _ in blocks):
        raise ValueError("it holds no certificate in PEM form, which begins with -----BEGIN CERTIFICATE-----")
    for tag, _ in blocks:
        if tag not in ("CERTIFICATE", "X509 CERTIFICATE", "X509 CRL"):
            raise ValueError(f"it holds a block of the kind {tag}: keep only plain certificates")
    return "".join(f"-----BEGIN {tag}-----\n{body.strip()}\n-----END {tag}-----\n" for tag, body in blocks)
