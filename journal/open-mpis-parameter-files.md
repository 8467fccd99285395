# Defaults for Open MPI that lose to the user's files

The launcher gave its defaults as `OMPI_MCA_*`, and variables win over files. So `btl = self,tcp` in
`~/.openmpi/mca-params.conf` was ignored, though `mpiexec` heeds it.

| Option | Outcome |
| --- | --- |
| Name our file in `mca_base_param_files` | Tried, after a misreading of the source. It replaces the user's and the site's files, and behind a wrapper we can't find the site's |
| Name it in `mca_base_param_file_prefix` (**chosen**) | `ompi_info` of 4.1 and 5.0 shows the user's and the site's values, and ours where they have none |
| No defaults | Not built: every start would look for devices that the node lacks |

The choice rests on a quirk. Open MPI joins that name to its list with a colon, and splits the list at commas, so the name must end
in a comma. `test_open_mpis_parameter_files_win_over_the_launchers_defaults` fails if a release no longer reads our file, or prefers it.

**Cost.** Debian's own file sets `mtl`, and now wins over our exclusion of PSM. Exporting `OMPI_MCA_mtl=^psm,psm2,ofi` is the old setting.
Seconds for the slowest of four ranks on two pretend nodes, in a program that only makes one communicator; three alternating runs:

| | 0.4.0 | Now |
| --- | --- | --- |
| Debian's Open MPI 4.1 | 0.12 to 0.15 | 0.33 to 0.34 |
| conda-forge's Open MPI 5.0 | 0.11 to 0.14 | 0.13 to 0.14 |
