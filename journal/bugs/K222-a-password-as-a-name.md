# K222: a password became a service's name

**Found by** an independent tester (a model).

**How it showed.** PHP and Ruby workers were run with `-p PASSWORD`. The password was the service's name if the worker
made a title of its arguments, or was run as `php -- -p PASSWORD < script.php`.

**Cause.** A title was read as if it were the interpreter's command line. The kernel's short name, which many runtimes
set along with the title, passed for the program's name. And `--` was skipped, though PHP takes no script after it.

**Fix.** A word needs a source that a title cannot reach.

| Word | Is used if |
| --- | --- |
| The short name | It is that of the file that runs or that `exec` was given (`AT_EXECFN`), or is on a fixed list |
| The arguments | They are as many as the count on the first stack says |
| A word of a title | It stands in Gunicorn's or nginx's own form, or is a leading path of a script that exists |
| An operand with no slash and no script's ending | The grammar takes it for the script, and the disk does not deny that it is a file |

Options after one of Flask's commands are no longer read either.

**Not taken.** Asking that every script exist would rename each daemon that changes its folder.

**Tests.** `no_title_of_up_to_four_words_gives_its_secret_away`, `a_running_process_that_makes_a_title_of_its_arguments_is_not_named_for_them`,
`an_operand_that_is_no_file_is_no_script`.

**Too strict at first.** A second tester (a model) found three `bin/NAME` daemons merged as `python3.11`, and three Node services
whose titles were their scripts' names merged under their folder's. So an operand with a slash is not looked up, and a
title's first word is kept if a script of that name lies in the folder.

**Cost.** A Node or Perl service whose title is no script's name is now known by its folder. So is one that is started
by a bare word with no ending, and then leaves its folder.
