# A comment was a password

2027-01-09

Found by a review of the known limits. [1680](../1680-access-rules.md) has the options.

**How it showed.** The line `billing` below a password logged in, and so did a file's only line `#todo`.

**Cause.** Any word could be one of several passwords.

**Fix.** A node's file has several lines only if each is 32 or more hexadecimal digits, which keeps the documented rotation. No line may begin with a comment's mark.

**Tests.** `a_comment_of_one_word_in_a_password_file_is_no_password`.

**Cost.** Other passwords need a file each. One that begins with a mark needs the variable.
