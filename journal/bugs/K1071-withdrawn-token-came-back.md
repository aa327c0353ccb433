# K1071: a withdrawn token worked again

**Found by** two independent testers (models). A named operator's token was withdrawn, and got 401. It read and gave orders again after `abandon-missing` on a node that had been down
at the withdrawal, and after copies of all data folders were put back.

**Cause.** Both bring back an earlier catalog, and only a restore ended the named tokens.

**Fix.** An override ends them all, at its own place in the log, so that no node ever serves with them.
A cluster that is put back cannot end them all, since it looks just like one that was stopped. But the catalog lists the last 1,000 withdrawals, and each node copies them into its
machine's memory. A node that remembers a listed token as withdrawn refuses it, and withdraws it again for all.

**Not chosen.** Ending the tokens after every outage that no node could measure: each power cut would then end them. A file beside the configuration: the service cannot write there.

**Left.** If the folders are put back and every machine is new or has rebooted, no node holds a byte that differs from an ordinary restart. The manual says to go through the list then.

**Tests.** `an_override_ends_all_named_tokens` and `a_token_stays_withdrawn_when_all_data_folders_are_put_back`.

**Cost.** Tokens must be issued again after an override. Both parts need feature level 6.
