# A host was refused when typed with its domain

- **Found by:** A model tester of the operator's tools, as a lead.
- **Showed:** `nid004.site` named no node if the roster had `nid004`.
- **Cause:** Only the roster's names were shortened.
- **Fix:** A typed name is too, for a host that the roster has without a domain.
- **Test:** `NodeNames.AHostGoesByItsName...`, which was not run on the old code.
- **Cost:** None.
